/* A program of independent cases. It runs those that its arguments name, or else all. */
#include "check.h"

typedef struct {
    const char *name;
    void (*run)(void);
} Case;

#define CASE(name) {#name, name}

static int rank, size;

static int run_cases(int count, char **words, const Case *cases) {
    int level;
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &level);
    setvbuf(stdout, NULL, _IOLBF, 0);
    rank = rank_in(WORLD), size = size_of(WORLD);
    for (; cases->name; cases++) {
        int wanted = count == 1;
        for (int at = 1; at < count; at++) wanted |= !strcmp(words[at], cases->name);
        if (!wanted) continue;
        cases->run();
        MPI_Barrier(WORLD);
        if (rank == 0) printf("%s: ok\n", cases->name);
    }
    return MPI_Finalize();
}

/* Passes a turn from one rank to another. */
static inline void hand_on(int from, int to) {
    if (rank == from) MPI_Send(NULL, 0, MPI_INT, to, 999, WORLD);
    if (rank == to) MPI_Recv(NULL, 0, MPI_INT, from, 999, WORLD, MPI_STATUS_IGNORE);
}
