/* Rank 2 makes a send that completes and one that stays open. Rank 3 receives neither. */
#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    int rank = rank_in(WORLD);
    MPI_Request open;
    if (rank == 2) MPI_Send(&rank, 1, MPI_INT, 3, 1, WORLD), MPI_Issend(&rank, 1, MPI_INT, 3, 2, WORLD, &open);
    sum_over(WORLD, 1);
    if (rank == 0) puts("ready");
    while (!sum_over(WORLD, exists("stop"))) MPI_Barrier(WORLD), usleep(1000);
    return MPI_Finalize();
}
