/* An interpreter that is linked into the program. It repeats a script of one-letter words, which it
 * calls through a `table` or picks in a `switch`. */
#include "check.h"

static int stop, size, size_before;

static void barrier(void) { CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS); }

static void ask(void) { size = size_of(WORLD); }

static void work(void) {
    stop = exists("stop");
    MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
    CHECK(sum_over(WORLD, 1) == size);
    if (rank_in(WORLD) == 0 && size != size_before) printf("ranks %d\n", size);
    size_before = size;
}

void (*table[128])(void) = {['b'] = barrier, ['a'] = ask, ['w'] = work};

int main(int count, char **words) {
    start(&count, &words);
    for (const char *word = ""; *word || !stop; word++) {
        if (!*word) word = words[2];
        if (!strcmp(words[1], "table")) table[*word & 127]();
        else if (*word == 'b') barrier();
        else if (*word == 'a') ask();
        else work();
    }
    return MPI_Finalize();
}
