/* The last rank dies. Half of the others are already in a call that sends far more than any credit,
 * and the rest enter it only after they know. Every survivor must get an error. */
#include <signal.h>

#include "../../../examples/common.h"

enum { BYTES = 24 << 20 };

int main(int count, char **words) {
    int rank, size, nothing;
    MPI_Init(&count, &words);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    char *out = allocate(size, BYTES), *in = allocate(size, BYTES);
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Allreduce(&rank, &nothing, 1, MPI_INT, MPI_SUM, comm);
    if (rank == size - 1) pause_for(0.5), raise(SIGKILL);
    if (rank % 2) CHECK(MPI_Recv(&nothing, 1, MPI_INT, size - 1, 0, comm, MPI_STATUS_IGNORE), "the dead spoke");
    CHECK(MPI_Alltoall(out, BYTES, MPI_BYTE, in, BYTES, MPI_BYTE, comm), "an alltoall succeeded");
    CHECK(MPI_Bcast(in, 1, MPI_BYTE, 0, comm), "a later broadcast succeeded");
    printf("rank %d got its errors\n", rank), fflush(stdout);
    MPI_Finalize();
    return 0;
}
