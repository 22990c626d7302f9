/* Prints each new size of its world, until `stop` exists. */
#include "case.h"

int main(void) {
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int stop = 0, known = 0; !stop; known = size, usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != known) printf("world of %d\n", size);
        stop = rank == 0 && access("stop", F_OK) == 0;
        if (MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD)) stop = 0;
    }
    MPI_Finalize();
}
