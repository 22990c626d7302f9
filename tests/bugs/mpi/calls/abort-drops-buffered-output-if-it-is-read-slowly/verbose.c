/* Rank 1 logs through a large buffer, says what went wrong, and aborts. */
#include "case.h"

int main(void) {
    static char buffer[1 << 22];
    setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) {
        for (int line = 0; line < 40000; line++) printf("%099d\n", line);
        puts("the cause");
        close(creat("aborting", 0644));
        MPI_Abort(MPI_COMM_WORLD, 9);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
