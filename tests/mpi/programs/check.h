/* What the test programs share. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../../../include/causeway.h"

#define WORLD MPI_COMM_WORLD

#define CHECK(condition)                                                         \
    do {                                                                         \
        if (!(condition)) {                                                      \
            fprintf(stderr, "%s:%d: false: %s\n", __FILE__, __LINE__, #condition); \
            MPI_Abort(WORLD, 99);                                                \
        }                                                                        \
    } while (0)

static inline int class_of(int code) {
    int class;
    MPI_Error_class(code, &class);
    return class;
}

/* A call's own outcome, without the news of an earlier send whose receiver died. */
static inline int own_code(int code) { return class_of(code) == CAUSEWAY_ERR_UNKNOWN_EARLIER ? MPI_SUCCESS : code; }

/* A rank that ends with such an error unclaimed fails its job. */
static inline void claim_late_errors(void) {
    for (int code; (code = MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD));) CHECK(!own_code(code));
}

static inline int rank_in(MPI_Comm comm) {
    int rank;
    MPI_Comm_rank(comm, &rank);
    return rank;
}

static inline int size_of(MPI_Comm comm) {
    int size;
    MPI_Comm_size(comm, &size);
    return size;
}

static inline int sum_over(MPI_Comm comm, int value) {
    int sum;
    CHECK(own_code(MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, comm)) == MPI_SUCCESS);
    return sum;
}

static inline int exists(const char *file) { return access(file, F_OK) == 0; }

static inline void start(int *count, char ***words) {
    MPI_Init(count, words);
    setvbuf(stdout, NULL, _IOLBF, 0);
}
