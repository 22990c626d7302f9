/* Rank 0 makes blocking sends to rank 1 until the file `stop` exists. */
#include <mpi.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank, last = 0;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (!last) {
        if (rank == 0) {
            last = access("stop", F_OK) == 0;
            MPI_Send(&last, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(&last, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        }
    }
    return MPI_Finalize();
}
