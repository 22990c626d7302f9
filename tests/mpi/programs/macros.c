/* Barriers that share a position in the source: two in one `macro`, or a `checked` or `inlined` one whose
 * first pass gcc peels off. The world must change only where a step begins. */
#include "check.h"

static int stop, size_before;

static __attribute__((noinline)) void meet(void) {
    stop = exists("stop");
    MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
    CHECK(sum_over(WORLD, 1) == size_of(WORLD));
}

static __attribute__((noinline)) void work(void) {
    if (rank_in(WORLD) == 0 && size_of(WORLD) != size_before) printf("ranks %d\n", size_of(WORLD));
    size_before = size_of(WORLD);
}

#define MAIN_LOOP(set_up, step) \
    MPI_Barrier(WORLD);         \
    set_up;                     \
    while (!stop) {             \
        MPI_Barrier(WORLD);     \
        step;                   \
    }

static inline void whole_step(int number) {
    MPI_Barrier(WORLD);
    meet();
    if (number > 0) work();
}

int main(int count, char **words) {
    start(&count, &words);
    if (!strcmp(words[1], "macro")) {
        MAIN_LOOP(meet(), (meet(), work()))
    } else if (!strcmp(words[1], "checked")) {
        for (int step = 0; !stop; step++) {
            CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS);
            meet();
            if (step > 0) work();
        }
    } else {
        for (int step = 0; !stop; step++) whole_step(step);
    }
    return MPI_Finalize();
}
