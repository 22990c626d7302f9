/* For each line of input, rank 0 makes that many blocking sends to rank 1, and says so. Zero ends it. */
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
    int rank, sends = 1;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("started"), fflush(stdout);
    while (sends > 0 && rank == 0 && scanf("%d", &sends) == 1) {
        for (int at = 0; at < (sends ? sends : 1); at++) MPI_Send(&sends, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        printf("sent %d\n", sends), fflush(stdout);
    }
    while (sends > 0 && rank == 1) MPI_Recv(&sends, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
