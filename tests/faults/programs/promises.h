/* What the programs of promises.rs share. */
#include "../../mpi/programs/check.h"

static inline void await(const char *file) {
    while (!exists(file)) usleep(5000);
}

/* Gives the rank. Errors are returned. */
static inline int begin(int *count, char ***words) {
    start(count, words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    return rank_in(WORLD);
}
