/* A first barrier that never recurs: a `peeled` first pass, as an optimiser makes it, or a `set-up` barrier
 * that is followed by just the calls that follow the loop's. */
#include "check.h"

static int stop, size_before;

static void meet(void) {
    stop = exists("stop");
    MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
    CHECK(sum_over(WORLD, 1) == size_of(WORLD));
}

static void work(void) {
    if (rank_in(WORLD) == 0 && size_of(WORLD) != size_before) printf("ranks %d\n", size_of(WORLD));
    size_before = size_of(WORLD);
}

int main(int count, char **words) {
    start(&count, &words);
    if (strcmp(words[1], "peeled")) {
        MPI_Barrier(WORLD);
        meet();
    } else {
        /* Whether a compiler peels is up to its version, so this is the copy that it would make. */
#line 100
        MPI_Barrier(WORLD);
        meet(), work();
        /* Keeps the compiler from merging the two copies again. */
        fflush(stderr);
    }
    while (!stop) {
#line 100
        MPI_Barrier(WORLD);
        meet(), work();
    }
    return MPI_Finalize();
}
