/* Rank 1 sends rank 2 a small message, which rank 2 never receives. In the second leave, rank 0 holds the
 * decision back until `go` exists. All loop until `stop` does. */
#include "case.h"
#include <causeway.h>

int main(void) {
    double result = 42;
    begin();
    int founding_rank = rank;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 1 && MPI_Send(&result, 1, MPI_DOUBLE, 2, 7, MPI_COMM_WORLD) == MPI_SUCCESS) puts("sent");
    for (int stop = 0, leaves = 0, pending, adopted, new_size, new_ranks[8]; !stop; usleep(20000)) {
        causeway_pending(&pending, &new_size, new_ranks);
        if (pending && ++leaves == 2) {
            if (founding_rank == 2) printf("receiver %d\n", getpid());
            while (founding_rank == 0 && access("go", F_OK)) usleep(20000);
        }
        if (pending) causeway_adopt(&adopted), printf("size %d\n", new_size);
        stop = founding_rank == 0 && !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
