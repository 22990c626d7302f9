/* The last rank calls MPI_Abort once the file `abort` exists. The others say so if the world goes on without it. */
#include "case.h"

int main(void) {
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == size - 1) {
        puts("ready");
        while (access("abort", F_OK)) usleep(10000);
        fclose(fopen("aborting", "w"));
        MPI_Abort(MPI_COMM_WORLD, 7);
    }
    for (int now = size; now == size; usleep(10000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &now);
    }
    puts("went on");
    return MPI_Finalize();
}
