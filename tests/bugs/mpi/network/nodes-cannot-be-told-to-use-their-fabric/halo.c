/* Two ranks swap 100 MB each way, and check it. */
#include <mpi.h>
#include <string.h>

int main(void) {
    static char out[50000], in[sizeof out];
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 2000; step++) {
        memset(out, step, sizeof out);
        MPI_Sendrecv(out, sizeof out, MPI_CHAR, !rank, 0, in, sizeof in, MPI_CHAR, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (memcmp(in, out, sizeof in)) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    return MPI_Finalize();
}
