/* Times messages between ranks that are close: on one node, or in one domain. Every answer is checked.
 *
 * Usage: nearby [SECONDS [TEST...]]. Prints "TEST MICROSECONDS" for each test, the mean of a run of about
 * SECONDS. Rank r's partner is rank r + size / 2, so with ranks in blocks no pair shares a node. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { BYTES_MAX = 4 << 20, WINDOW = 1000, WINDOW_WORDS = 8 };
static int rank, size;
static uint64_t *out, *in;

static void expect(uint64_t found, uint64_t wanted) {
    if (found != wanted) {
        fprintf(stderr, "nearby: rank %d found %lu and not %lu\n", rank, found, wanted);
        MPI_Abort(MPI_COMM_WORLD, 1);
    }
}

/* A word in each page and the last word, which costs little beside the copy. */
static void stamp(uint64_t *words, int count, uint64_t value) {
    for (int at = 0; at < count; at += 512) words[at] = value;
    words[count - 1] = value;
}

static void check(const uint64_t *words, int count, uint64_t value) {
    for (int at = 0; at < count; at += 512) expect(words[at], value);
    expect(words[count - 1], value);
}

/* One message each way between partners. */
static void pingpong(int words, uint64_t turn) {
    int half = size / 2, partner = rank < half ? rank + half : rank - half;
    for (int leg = 0; leg < 2 && rank < 2 * half; leg++) {
        if (leg == (rank >= half)) {
            stamp(out, words, turn + rank);
            MPI_Send(out, words, MPI_UINT64_T, partner, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(in, words, MPI_UINT64_T, partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            check(in, words, turn + partner);
        }
    }
}

static void allreduce(int words, uint64_t turn) {
    stamp(out, words, turn + rank);
    MPI_Allreduce(out, in, words, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    check(in, words, size * turn + (uint64_t)size * (size - 1) / 2);
}

/* To and from both neighbours in a ring. */
static void halo(int words, uint64_t turn) {
    MPI_Request requests[4];
    MPI_Status statuses[4];
    int sides[2] = {(rank + size - 1) % size, (rank + 1) % size};
    stamp(out, words, turn + rank);
    for (int side = 0; side < 2; side++)
        MPI_Irecv(in + side * words, words, MPI_UINT64_T, sides[side], side, MPI_COMM_WORLD, &requests[side]);
    for (int side = 0; side < 2; side++)
        MPI_Isend(out, words, MPI_UINT64_T, sides[side], 1 - side, MPI_COMM_WORLD, &requests[2 + side]);
    MPI_Waitall(4, requests, statuses);
    for (int side = 0; side < 2; side++) check(in + side * words, words, turn + sides[side]);
}

/* A thousand sends to the next rank, and as many receives from the one before. */
static void window(int words, uint64_t turn) {
    static MPI_Request requests[2 * WINDOW];
    static MPI_Status statuses[2 * WINDOW];
    int next = (rank + 1) % size, previous = (rank + size - 1) % size;
    for (int at = 0; at < WINDOW; at++)
        MPI_Irecv(in + at * words, words, MPI_UINT64_T, previous, 0, MPI_COMM_WORLD, &requests[at]);
    for (int at = 0; at < WINDOW; at++) {
        stamp(out + at * words, words, turn + rank + at);
        MPI_Isend(out + at * words, words, MPI_UINT64_T, next, 0, MPI_COMM_WORLD, &requests[WINDOW + at]);
    }
    MPI_Waitall(2 * WINDOW, requests, statuses);
    for (int at = 0; at < WINDOW; at++) check(in + at * words, words, turn + previous + at);
}

/* Each rank sends 16 messages to rank 0 for every one to its neighbour, and rank 0 takes them as they come. */
static void uneven(int words, uint64_t turn) {
    for (int message = 0; message < 16 * (rank == 0 ? size - 1 : 1); message++) {
        MPI_Status status;
        if (rank == 0) {
            MPI_Recv(in, words, MPI_UINT64_T, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &status);
            check(in, words, turn + status.MPI_SOURCE);
        } else {
            stamp(out, words, turn + rank);
            MPI_Send(out, words, MPI_UINT64_T, 0, 2, MPI_COMM_WORLD);
        }
    }
    halo(words, turn);
    MPI_Barrier(MPI_COMM_WORLD);
}

/* A fixed amount of arithmetic, of about a millisecond. */
static void compute(int words, uint64_t turn) {
    volatile uint64_t state = turn + words;
    for (int step = 0; step < 500000; step++) state = state * 6364136223846793005u + 1;
}

static void step(int words, uint64_t turn) {
    compute(words, turn);
    halo(words, turn);
    allreduce(1, turn);
}

static const struct {
    const char *name;
    void (*run)(int words, uint64_t turn);
    int words, parts;
} TESTS[] = {
    {"pingpong-8B", pingpong, 1, 2},
    {"pingpong-1KB", pingpong, 128, 2},
    {"pingpong-8KB", pingpong, 1024, 2},
    {"pingpong-64KB", pingpong, 8192, 2},
    {"pingpong-512KB", pingpong, 65536, 2},
    {"pingpong-4MB", pingpong, BYTES_MAX / 8, 2},
    {"allreduce-8B", allreduce, 1, 1},
    {"halo-400B", halo, 50, 1},
    {"halo-8KB", halo, 1024, 1},
    {"halo-64KB", halo, 8192, 1},
    {"window-1000x64B", window, WINDOW_WORDS, 1},
    {"uneven-150B", uneven, 19, 1},
    {"compute", compute, 1, 1},
    {"step", step, 1024, 1},
};

/* The slowest rank's seconds for some turns. */
static double measure(int test, long turns) {
    static uint64_t turn;
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = MPI_Wtime();
    for (long left = turns; left > 0; left--) TESTS[test].run(TESTS[test].words, ++turn);
    MPI_Barrier(MPI_COMM_WORLD);
    seconds = MPI_Wtime() - seconds;
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return seconds;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    double goal = argc > 1 ? atof(argv[1]) : 0.5;
    out = aligned_alloc(4096, BYTES_MAX);
    in = aligned_alloc(4096, BYTES_MAX);
    for (unsigned test = 0; test < sizeof TESTS / sizeof *TESTS; test++) {
        int chosen = argc <= 2;
        for (int at = 2; at < argc; at++) chosen |= strncmp(argv[at], TESTS[test].name, strlen(argv[at])) == 0;
        if (!chosen) continue;
        memset(out, 1, BYTES_MAX);
        measure(test, 2);
        long turns = 4;
        double seconds;
        while ((seconds = measure(test, turns)) < goal / 5) turns *= 2;
        turns = 1 + turns * goal / seconds;
        seconds = measure(test, turns);
        if (rank == 0) printf("%s %.3f\n", TESTS[test].name, seconds / turns / TESTS[test].parts * 1e6);
        fflush(stdout);
    }
    MPI_Finalize();
}
