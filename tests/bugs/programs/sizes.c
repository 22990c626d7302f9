/* Steps through world barriers, and prints each new size. */
#include "case.h"

int main(void) {
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int known = 0;; usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != known) printf("size %d\n", known = size);
    }
}
