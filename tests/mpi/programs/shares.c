/* Steps with no messages, under the default error handler. Rank 2 dies in the one that the argument names, with its
 * share undone. The others stay in that step until the file `go` exists. */
#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    for (int step = 1; step <= 10; step++) {
        MPI_Barrier(WORLD);
        if (step != atoi(words[1])) continue;
        if (rank_in(WORLD) == 2) raise(SIGKILL);
        while (!exists("go")) usleep(10000);
    }
    return MPI_Finalize();
}
