/* Times MPI calls. Each argument is NAME:BYTES, and gives the lines `begin CASE` and
 * `end CASE MICROSECONDS CALLS`: the mean over a long loop, on the slowest rank.
 *
 * Every call sends new values, and every receiver checks them: one word in each page of a buffer
 * and its last, so that checking costs little beside moving the bytes. With `fresh-` before its name,
 * a case rewrites every cache line that it sends, as a program that computes does. With `long-`, it
 * computes for four times as long. */
#include <pthread.h>

#include "../../examples/common.h"
#include "compute.h"

#define FRESH "fresh-"
#define LONG "long-"
#define WORLD MPI_COMM_WORLD
enum { LINE_WORDS = 8, PAGE_WORDS = 512, WINDOW = 1000, LONGER = 4, THREADS = 4, THREAD_WINDOW = 64, THREAD_ROUNDS = 64 };
static int rank, size, words, fresh, lengthened;
static double *out, *in, round_;
static MPI_Datatype every_other;

#define SAMPLES(at) for (int at = (words - 1) % PAGE_WORDS; at < words; at += PAGE_WORDS)

static void stamp(double *block, int stride, double value) {
    /* Otherwise most of a buffer never changes, and may still be in its receiver's cache. */
    if (fresh)
        for (int at = 0; at < words; at += LINE_WORDS) block[at * stride] = value;
    SAMPLES(at) block[at * stride] = value;
}

static void expect(const double *block, int stride, double value) {
    SAMPLES(at) CHECK(block[at * stride] == value, "rank %d got %g for %g", rank, block[at * stride], value);
}

static void barrier(void) { MPI_Barrier(WORLD); }

static void allreduce(void) {
    stamp(out, 1, round_ + rank);
    MPI_Allreduce(out, in, words, MPI_DOUBLE, MPI_SUM, WORLD);
    expect(in, 1, size * round_ + size * (size - 1) / 2);
}

static void allreduce_in_place(void) {
    stamp(in, 1, round_ + rank);
    MPI_Allreduce(MPI_IN_PLACE, in, words, MPI_DOUBLE, MPI_MAX, WORLD);
    expect(in, 1, round_ + size - 1);
}

/* The root changes with each call, so that it cannot run ahead of the others. */
static void bcast(void) {
    int root = (long)round_ % size;
    if (rank == root) stamp(in, 1, round_);
    MPI_Bcast(in, words, MPI_DOUBLE, root, WORLD);
    expect(in, 1, round_);
}

static void allgather(void) {
    stamp(out, 1, round_ + rank);
    MPI_Allgather(out, words, MPI_DOUBLE, in, words, MPI_DOUBLE, WORLD);
    for (int peer = 0; peer < size; peer++) expect(in + peer * words, 1, round_ + peer);
}

static void alltoall(void) {
    for (int peer = 0; peer < size; peer++) stamp(out + peer * words, 1, round_ + rank * size + peer);
    MPI_Alltoall(out, words, MPI_DOUBLE, in, words, MPI_DOUBLE, WORLD);
    for (int peer = 0; peer < size; peer++) expect(in + peer * words, 1, round_ + peer * size + rank);
}

static void ring(int stride, int count, MPI_Datatype datatype) {
    MPI_Request requests[4];
    MPI_Status statuses[4];
    int peers[2] = {(rank + size - 1) % size, (rank + 1) % size};
    stamp(out, stride, round_ + rank);
    for (int side = 0; side < 2; side++)
        MPI_Irecv(in + side * words * stride, count, datatype, peers[side], side, WORLD, &requests[side]);
    for (int side = 0; side < 2; side++) MPI_Isend(out, count, datatype, peers[side], 1 - side, WORLD, &requests[2 + side]);
    MPI_Waitall(4, requests, statuses);
    for (int side = 0; side < 2; side++) expect(in + side * words * stride, stride, round_ + peers[side]);
}

static void halo(void) { ring(1, words, MPI_DOUBLE); }

static void strided_halo(void) { ring(2, 1, every_other); }

/* The same ring, in two blocking calls. */
static void sendrecv(void) {
    int peers[2] = {(rank + size - 1) % size, (rank + 1) % size};
    stamp(out, 1, round_ + rank);
    for (int side = 0; side < 2; side++) {
        MPI_Sendrecv(out, words, MPI_DOUBLE, peers[1 - side], side, in, words, MPI_DOUBLE, peers[side], side, WORLD,
                     MPI_STATUS_IGNORE);
        expect(in, 1, round_ + peers[side]);
    }
}

/* A halo and three short allreduces. */
static void step(void) {
    int halo_words = words;
    halo();
    words = 1;
    for (int sum = 0; sum < 3; sum++) round_++, allreduce();
    words = halo_words;
}

static void compute(void) { compute_turns(COMPUTE_TURNS * (lengthened ? LONGER : 1)); }

static void computed_step(void) {
    int halo_words = words;
    compute();
    halo();
    words = 1, allreduce(), words = halo_words;
}

/* One round trip between ranks 0 and 1. */
static void pingpong(void) {
    for (int sender = 0; sender < 2 && rank < 2; sender++) {
        if (rank == sender) {
            stamp(out, 1, round_ + sender);
            MPI_Send(out, words, MPI_DOUBLE, 1 - rank, 0, WORLD);
        } else {
            MPI_Recv(in, words, MPI_DOUBLE, sender, 0, WORLD, MPI_STATUS_IGNORE);
            expect(in, 1, round_ + sender);
        }
    }
}

/* Every rank sends a thousand messages to the next, all outstanding at once. */
static void window(void) {
    static MPI_Request requests[2 * WINDOW];
    static MPI_Status statuses[2 * WINDOW];
    for (int at = 0; at < WINDOW; at++)
        MPI_Irecv(in + at * words, words, MPI_DOUBLE, (rank + size - 1) % size, 0, WORLD, &requests[at]);
    for (int at = 0; at < WINDOW; at++) {
        stamp(out + at * words, 1, round_ + at);
        MPI_Isend(out + at * words, words, MPI_DOUBLE, (rank + 1) % size, 0, WORLD, &requests[WINDOW + at]);
    }
    MPI_Waitall(2 * WINDOW, requests, statuses);
    for (int at = 0; at < WINDOW; at++) expect(in + at * words, 1, round_ + at);
}

/* A thousand probes that find nothing. */
static void iprobes(void) {
    for (int at = 0, found; at < WINDOW; at++) {
        MPI_Iprobe(MPI_ANY_SOURCE, 1, WORLD, &found, MPI_STATUS_IGNORE);
        CHECK(!found, "rank %d found a message that nobody sent", rank);
    }
}

/* One reduction for each word, all outstanding at once. */
static void iallreduces(void) {
    MPI_Request *requests = allocate(words, sizeof *requests);
    for (int at = 0; at < words; at++) {
        out[at] = round_ + at;
        MPI_Iallreduce(out + at, in + at, 1, MPI_DOUBLE, MPI_SUM, WORLD, requests + at);
    }
    for (int at = 0; at < words; at++) {
        MPI_Wait(requests + at, MPI_STATUS_IGNORE);
        CHECK(in[at] == size * (round_ + at), "rank %d got a wrong sum", rank);
    }
    free(requests);
}

/* One message for each word, with its own tag. All arrive unexpected, and are received last first. */
static void unexpected(void) {
    MPI_Request *requests = allocate(words, sizeof *requests);
    for (int at = 0; at < words; at++) {
        out[at] = round_ + at;
        MPI_Isend(out + at, 1, MPI_DOUBLE, (rank + 1) % size, at, WORLD, requests + at);
    }
    for (int at = words - 1; at >= 0; at--) {
        MPI_Recv(in, 1, MPI_DOUBLE, (rank + size - 1) % size, at, WORLD, MPI_STATUS_IGNORE);
        CHECK(*in == round_ + at, "rank %d got a wrong message", rank);
    }
    for (int at = 0; at < words; at++) MPI_Wait(requests + at, MPI_STATUS_IGNORE);
    free(requests);
}

static void *thread_windows(void *number) {
    MPI_Request requests[2 * THREAD_WINDOW];
    MPI_Status statuses[2 * THREAD_WINDOW];
    int tag = (long)number;
    double *from = out + tag * THREAD_WINDOW * words, *into = in + tag * THREAD_WINDOW * words;
    for (int round = 0; round < THREAD_ROUNDS; round++) {
        for (int at = 0; at < THREAD_WINDOW; at++) {
            stamp(from + at * words, 1, round_ + round + at);
            MPI_Irecv(into + at * words, words, MPI_DOUBLE, 1 - rank, tag, WORLD, &requests[2 * at]);
            MPI_Isend(from + at * words, words, MPI_DOUBLE, 1 - rank, tag, WORLD, &requests[2 * at + 1]);
        }
        MPI_Waitall(2 * THREAD_WINDOW, requests, statuses);
        for (int at = 0; at < THREAD_WINDOW; at++) expect(into + at * words, 1, round_ + round + at);
    }
    return NULL;
}

static void *thread_pingpongs(void *number) {
    int tag = (long)number;
    double *block = out + tag * THREAD_WINDOW * words;
    for (int turn = 0; turn < 2 * WINDOW; turn++) {
        if (turn % 2 == rank) stamp(block, 1, round_ + turn), MPI_Send(block, words, MPI_DOUBLE, 1 - rank, tag, WORLD);
        else MPI_Recv(block, words, MPI_DOUBLE, 1 - rank, tag, WORLD, MPI_STATUS_IGNORE), expect(block, 1, round_ + turn);
    }
    return NULL;
}

/* Four threads of ranks 0 and 1 each talk to their twin. Run it on two ranks. */
static void in_threads(void *(*talk)(void *)) {
    pthread_t started[THREADS];
    for (long at = 0; rank < 2 && at < THREADS; at++) pthread_create(&started[at], NULL, talk, (void *)at);
    for (long at = 0; rank < 2 && at < THREADS; at++) pthread_join(started[at], NULL);
}

/* 4,096 messages each way a thread, 64 at a time. */
static void threads(void) { in_threads(thread_windows); }

/* A thousand round trips a thread. */
static void blocking_threads(void) { in_threads(thread_pingpongs); }

static const struct {
    const char *name;
    void (*call)(void);
} CALLS[] = {{"barrier", barrier},   {"allreduce", allreduce}, {"bcast", bcast},   {"allgather", allgather},
             {"alltoall", alltoall}, {"halo", halo},           {"step", step},     {"strided-halo", strided_halo},
             {"pingpong", pingpong}, {"window", window},       {"sendrecv", sendrecv},
             {"compute", compute},   {"computed-step", computed_step},
             {"in-place", allreduce_in_place}, {"iprobes", iprobes}, {"iallreduces", iallreduces},
             {"unexpected", unexpected}, {"threads", threads}, {"blocking-threads", blocking_threads}, {NULL, NULL}};

static double slowest(void (*call)(void), long calls) {
    MPI_Barrier(WORLD);
    double began = MPI_Wtime(), seconds;
    for (long done = 0; done < calls; done++) round_++, call();
    double own = MPI_Wtime() - began;
    MPI_Allreduce(&own, &seconds, 1, MPI_DOUBLE, MPI_MAX, WORLD);
    return seconds;
}

static void measure(const char *label, double seconds) {
    char name[32];
    int bytes, which = 0;
    CHECK(sscanf(label, "%31[^:]:%d", name, &bytes) == 2, "%s is not NAME:BYTES", label);
    fresh = strncmp(name, FRESH, strlen(FRESH)) == 0;
    lengthened = strncmp(name, LONG, strlen(LONG)) == 0;
    const char *bare = name + fresh * strlen(FRESH) + lengthened * strlen(LONG);
    while (CALLS[which].name && strcmp(CALLS[which].name, bare)) which++;
    CHECK(CALLS[which].name, "there is no case called %s", name);
    void (*call)(void) = CALLS[which].call;
    words = bytes < 8 ? 1 : bytes / 8;
    size_t blocks = call == window || call == threads || call == blocking_threads ? WINDOW : call == allreduce_in_place ? 1 : size < 4 ? 4 : size;
    out = allocate(blocks * words, sizeof *out), in = allocate(blocks * words, sizeof *in);
    for (int at = 0; at < words; at++) out[at] = at;
    MPI_Type_vector(words, 1, 2, MPI_DOUBLE, &every_other);
    MPI_Type_commit(&every_other);

    /* The first calls open connections, and the next ones find the pace. */
    long calls = 2;
    double took = slowest(call, calls);
    while ((took = slowest(call, calls)) < seconds / 8) calls *= 2;
    calls = calls * seconds / took + 4;
    if (rank == 0) printf("begin %s\n", label), fflush(stdout);
    took = slowest(call, calls);
    if (rank == 0) printf("end %s %.3f %ld\n", label, took / calls * 1e6, calls), fflush(stdout);
    /* Whoever reads these lines takes its counters now. */
    pause_for(0.15);
    MPI_Type_free(&every_other);
    free(out), free(in);
}

int main(int count, char **arguments) {
    /* The other libraries are slower at every case once they must allow threads. */
    int level = MPI_THREAD_SINGLE;
    for (int at = 2; at < count; at++) level = strstr(arguments[at], "threads") ? MPI_THREAD_MULTIPLE : level;
    MPI_Init_thread(&count, &arguments, level, &level);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    CHECK(count > 2 && size > 1, "usage, on two ranks or more: messaging SECONDS NAME:BYTES...");
    for (int at = 2; at < count; at++) measure(arguments[at], atof(arguments[1]));
    MPI_Finalize();
    return 0;
}
