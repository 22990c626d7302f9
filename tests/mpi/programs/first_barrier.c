/* A first barrier that never recurs: a `peeled` first pass, as an optimiser makes it, or a `set-up` barrier. */
#include "check.h"

static int stop, size_before;

#define STEP()                                                                                     \
    do {                                                                                           \
        MPI_Barrier(WORLD);                                                                        \
        stop = exists("stop");                                                                     \
        MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);                                                    \
        CHECK(sum_over(WORLD, 1) == size_of(WORLD));                                               \
        if (rank_in(WORLD) == 0 && size_of(WORLD) != size_before) printf("ranks %d\n", size_of(WORLD)); \
        size_before = size_of(WORLD);                                                              \
    } while (0)

int main(int count, char **words) {
    start(&count, &words);
    if (strcmp(words[1], "peeled")) {
        MPI_Barrier(WORLD);
        MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
    } else {
        STEP();
        /* Keeps the compiler from merging the two copies again. */
        fflush(stderr);
    }
    while (!stop) STEP();
    return MPI_Finalize();
}
