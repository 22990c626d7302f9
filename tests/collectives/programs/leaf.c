/* Rank 1 gives to reductions whose root is beside it, so its own messages never leave its domain. */
#include "../../../examples/common.h"

enum { REDUCTIONS = 250, SLOWLY_MS = 400 };

int main(int count, char **words) {
    int rank, size;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int done = 0; done < REDUCTIONS; done++) {
        int sum = 0;
        MPI_Reduce(&done, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
        CHECK(rank != 0 || sum == size * done, "sum %d is %d", done, sum);
        if (rank == 1) printf("reduced %d\n", done), fflush(stdout);
        if (access("hurry", F_OK)) pause_for(SLOWLY_MS / 1e3);
    }
    MPI_Finalize();
    return 0;
}
