/* Rank 0 sends each step's number to rank 1, in one stream of partitioned messages for each tag. A request that
 * does not start is freed and made again, as docs/how-to/elastic-programs.md says. */
#include "case.h"

#define WORLD MPI_COMM_WORLD
/* A stream has a request for each message, or one that is its second. Its receive starts in the step after the
 * send, or in the step before. Those of DOUBLE alternate between two requests, and those of
 * SWAPPED leave in another order than their requests were made in. */
enum { LATE, LATE_EACH, LATE_LARGE, EARLY, EARLY_EACH, DOUBLE, SWAPPED, STREAMS };
enum { LARGE = 1 << 18 };
static struct End {
    MPI_Request request;
    int values[LARGE];
} ends[STREAMS][2];
static int has_failed[STREAMS];

static struct End *end_of(int tag, int number) { return &ends[tag][(tag == DOUBLE || tag == SWAPPED && rank == 0) && number % 2]; }

static void make(int tag, struct End *end) {
    int count = tag == LATE_LARGE ? LARGE : 1;
    if (end->request) MPI_Request_free(&end->request);
    if (rank == 0) MPI_Psend_init(end->values, 1, count, MPI_INT, 1, tag, WORLD, MPI_INFO_NULL, &end->request);
    else MPI_Precv_init(end->values, 1, count, MPI_INT, 0, tag, WORLD, MPI_INFO_NULL, &end->request);
}

static void start(int tag, int number) {
    struct End *end = end_of(tag, number);
    if (has_failed[tag]) return;
    if (tag == LATE_EACH || tag == EARLY_EACH) make(tag, end);
    if (MPI_Start(&end->request)) make(tag, end), MPI_Start(&end->request);
    if (rank == 0) end->values[0] = number, MPI_Pready(0, end->request);
}

static void finish(int tag, int number) {
    struct End *end = end_of(tag, number);
    if (has_failed[tag]) return;
    if ((has_failed[tag] = MPI_Wait(&end->request, MPI_STATUS_IGNORE))) printf("stream %d failed\n", tag);
    else if (rank == 1 && end->values[0] != number) printf("mistook %d for %d in stream %d\n", end->values[0], number, tag);
}

static int is_early(int tag) { return tag == EARLY || tag == EARLY_EACH; }

static void swap(int step, int stop) {
    for (int number = 2 * step - 2; rank == 1 && step > 0 && number < 2 * step; number++)
        make(SWAPPED, end_of(SWAPPED, 0)), start(SWAPPED, number), finish(SWAPPED, number);
    if (rank == 0 && step > 0) start(SWAPPED, 2 * step - 2), finish(SWAPPED, 2 * step - 2);
    if (rank != 0 || stop) return;
    make(SWAPPED, end_of(SWAPPED, 0)), make(SWAPPED, end_of(SWAPPED, 1));
    start(SWAPPED, 2 * step + 1), finish(SWAPPED, 2 * step + 1);
}

int main(void) {
    begin();
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int tag = 0; rank < 2 && tag < SWAPPED; tag++) {
        make(tag, end_of(tag, 0)), make(tag, end_of(tag, 1));
        if (rank == 1 && is_early(tag)) start(tag, 0);
    }
    for (int step = 0, stop = 0, known = 0; !stop; step++, usleep(20000)) {
        MPI_Barrier(WORLD);
        MPI_Comm_size(WORLD, &size);
        if (rank == 1 && size != known) printf("ranks %d\n", known = size);
        stop = rank == 0 && !access("stop", F_OK);
        MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
        MPI_Bcast(&has_failed[DOUBLE], 2, MPI_INT, 1, WORLD);
        swap(step, stop);
        for (int tag = 0; tag < SWAPPED; tag++) {
            if (rank == 0 && step > 0) finish(tag, step - 1);
            if (rank == 0 && (!stop || is_early(tag))) start(tag, step);
            if (rank == 0 && stop && is_early(tag)) finish(tag, step);
            if (rank == 1 && !is_early(tag) && step > 0) start(tag, step - 1), finish(tag, step - 1);
            if (rank == 1 && is_early(tag)) finish(tag, step);
            if (rank == 1 && is_early(tag) && !stop) start(tag, step + 1);
        }
    }
    return MPI_Finalize();
}
