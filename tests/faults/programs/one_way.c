/* Once the file `go` exists, makes every collective call in which data crosses one way only, all at
 * once: each blocking call on a thread and a communicator of its own. Ranks 0 to 2 are on one side, and
 * give. Ranks 3 and 4 are on the other. A giver reports each call that ends before the file `healing` exists. */
#include <pthread.h>

#include "promises.h"

enum { RANKS = 5, GIVERS = 3, LONG = 100000 };
enum { BCAST, LONG_BCAST, SCATTER, REDUCE, LONG_REDUCE, GATHER, SCAN, EXSCAN, ALLGATHERV, ALLTOALLV, REDUCE_SCATTER, KINDS };
static const char *const NAMES[] = {"bcast", "long bcast", "scatter", "reduce", "long reduce", "gather",
                                    "scan", "exscan", "allgatherv", "alltoallv", "reduce_scatter"};
static const int FROM_GIVERS[RANKS] = {1, 1, 1}, TO_TAKERS[RANKS] = {0, 0, 0, 1, 1}, NONE[RANKS];
static const int PLACES[RANKS] = {0, 1, 2, 3, 4};
static int rank;

typedef struct {
    int kind, blocks, in[LONG], out[LONG];
    MPI_Comm comm;
    pthread_t thread;
} Call;

#define MAKE(blocking, immediate, ...) \
    (call->blocks ? blocking(__VA_ARGS__, call->comm) : immediate(__VA_ARGS__, call->comm, &request))

static void *make(void *argument) {
    Call *call = argument;
    MPI_Request request = MPI_REQUEST_NULL;
    int *in = call->in, *out = call->out, gives = rank < GIVERS, code, last = RANKS - 1;
    int count = call->kind == LONG_BCAST || call->kind == LONG_REDUCE ? LONG : 1, expected = 1;
    for (int at = 0; at < LONG; at++) in[at] = 1, out[at] = rank == 0;
    switch (call->kind) {
    case BCAST: case LONG_BCAST: code = MAKE(MPI_Bcast, MPI_Ibcast, out, count, MPI_INT, 0), gives = rank == 0; break;
    case SCATTER: code = MAKE(MPI_Scatter, MPI_Iscatter, in, 1, MPI_INT, out, 1, MPI_INT, 0), gives = rank == 0; break;
    case REDUCE: case LONG_REDUCE:
        code = MAKE(MPI_Reduce, MPI_Ireduce, in, out, count, MPI_INT, MPI_SUM, last), expected = RANKS; break;
    case GATHER: code = MAKE(MPI_Gather, MPI_Igather, in, 1, MPI_INT, out, 1, MPI_INT, last); break;
    case SCAN: code = MAKE(MPI_Scan, MPI_Iscan, in, out, 1, MPI_INT, MPI_SUM), expected = RANKS; break;
    case EXSCAN: code = MAKE(MPI_Exscan, MPI_Iexscan, in, out, 1, MPI_INT, MPI_SUM), expected = last; break;
    case ALLGATHERV:
        code = MAKE(MPI_Allgatherv, MPI_Iallgatherv, in, gives, MPI_INT, out, FROM_GIVERS, PLACES, MPI_INT); break;
    case ALLTOALLV:
        code = MAKE(MPI_Alltoallv, MPI_Ialltoallv, in, gives ? TO_TAKERS : NONE, PLACES, MPI_INT, out,
                    gives ? NONE : FROM_GIVERS, PLACES, MPI_INT); break;
    default: code = MAKE(MPI_Reduce_scatter, MPI_Ireduce_scatter, in, out, TO_TAKERS, MPI_INT, MPI_SUM), expected = RANKS;
    }
    CHECK(code == MPI_SUCCESS && MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    CHECK(rank != last || out[count - 1] == expected);
    if (gives && !exists("healing"))
        printf("rank %d's %s%s ended across the cut\n", rank, call->blocks ? "" : "non-blocking ", NAMES[call->kind]);
    return NULL;
}

int main(int count, char **words) {
    static Call calls[2 * KINDS];
    rank = begin(&count, &words);
    for (int at = 0; at < 2 * KINDS; at++) {
        calls[at].kind = at / 2, calls[at].blocks = at % 2;
        MPI_Comm_dup(WORLD, &calls[at].comm);
    }
    puts("ready");
    await("go");
    for (int at = 0; at < 2 * KINDS; at++) pthread_create(&calls[at].thread, NULL, make, &calls[at]);
    puts("calling");
    for (int at = 0; at < 2 * KINDS; at++) pthread_join(calls[at].thread, NULL);
    return MPI_Finalize();
}
