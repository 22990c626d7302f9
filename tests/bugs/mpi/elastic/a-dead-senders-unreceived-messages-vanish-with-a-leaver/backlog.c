/* Rank 1 makes ten buffered sends to rank 2, which never receives them. */
#include "case.h"

int main(int count, char **arguments) {
    static char text[100000];
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Buffer_attach(malloc(1 << 22), 1 << 22);
    for (int tag = 0; rank == 1 && tag < 10; tag++)
        if (MPI_Bsend(text, atoi(arguments[1]), MPI_BYTE, 2, tag, MPI_COMM_WORLD)) MPI_Abort(MPI_COMM_WORLD, 9);
    for (int stop = 0, was = 0, step = 0; !stop; usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != was) printf("size %d\n", was = size);
        if (++step == 20 && rank == 1) raise(SIGKILL);
        stop = rank == 0 && access("end", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return end(1, "");
}
