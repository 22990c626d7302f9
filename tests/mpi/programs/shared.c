/* Ranks of one host that have moved together share a window. */
#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    int rank = rank_in(WORLD), *own, *first, unit;
    MPI_Aint bytes;
    MPI_Win window;
    if (rank == 0) puts("ready");
    while (!sum_over(WORLD, exists("moved"))) usleep(1000);
    MPI_Win_allocate_shared(sizeof rank, sizeof rank, MPI_INFO_NULL, WORLD, &own, &window);
    MPI_Win_shared_query(window, 0, &bytes, &unit, &first);
    *own = rank + 1;
    MPI_Win_fence(0, window);
    CHECK(first[0] == 1 && first[1] == 2 && first[2] == 3);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
