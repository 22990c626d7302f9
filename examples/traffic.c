/* An open-loop traffic generator. Each rank sends small messages at a steady rate to a fixed set of peers,
 * of which a few are far busier than the rest. Every message is checked for content, order and count.
 *
 * Latency runs from when a message was due, not from when it was sent, so a sender that falls behind
 * counts against the result. It is read from the wall clock: on several machines, use --clock-probes. */
#include "common.h"

enum {
    WORDS_MIN = 4, WORDS_MAX = 34, /* 32 to 272 bytes, 152 on average */
    SENDS = 4096, RECEIVES = 64,
    HOT_EVERY = 16, HOT_WEIGHT = 8,
    BUCKETS_AN_OCTAVE = 64, BUCKETS = 32 * BUCKETS_AN_OCTAVE,
    DATA = 0, STOP = 1, CLOCK = 2,
    FAN_OUT = 32,
};
typedef uint64_t Message[WORDS_MAX]; /* sequence number, time due, whether it crosses, then filling */

static int rank, size;
static uint64_t *sent_to, *received_from, received;
static uint64_t latencies[2][BUCKETS]; /* within a domain and across, in microseconds */

static int64_t clock_offset_us;

static uint64_t wall_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * 1000000ull + time.tv_nsec / 1000 + clock_offset_us;
}

/* Each rank sets its clock by the quickest of some round trips to its parent, and then serves its children. */
static void align_clocks(int probes) {
    uint64_t quickest_us = UINT64_MAX, theirs_us;
    MPI_Request request;
    for (int probe = 0; rank && probe < probes; probe++) {
        uint64_t asked_us = wall_us();
        MPI_Isend(NULL, 0, MPI_BYTE, (rank - 1) / FAN_OUT, CLOCK, MPI_COMM_WORLD, &request);
        MPI_Recv(&theirs_us, 1, MPI_UINT64_T, (rank - 1) / FAN_OUT, CLOCK, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        uint64_t took_us = wall_us() - asked_us;
        if (took_us < quickest_us) quickest_us = took_us, clock_offset_us += theirs_us - (asked_us + took_us / 2);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    int children = 0;
    while (children < FAN_OUT && FAN_OUT * rank + 1 + children < size) children++;
    uint64_t *answers = allocate(children * probes + 1, sizeof *answers);
    MPI_Request *requests = allocate(children * probes + 1, sizeof *requests);
    for (int at = 0; at < children * probes; at++) {
        MPI_Status status;
        MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, CLOCK, MPI_COMM_WORLD, &status);
        answers[at] = wall_us();
        MPI_Isend(&answers[at], 1, MPI_UINT64_T, status.MPI_SOURCE, CLOCK, MPI_COMM_WORLD, &requests[at]);
    }
    for (int at = 0; at < children * probes; at++) MPI_Wait(&requests[at], MPI_STATUS_IGNORE);
    free(answers), free(requests);
}

static uint64_t draw(void) {
    static uint64_t draws;
    return mix((uint64_t)rank << 40 | draws++);
}

static int bucket_of(uint64_t us) {
    int shift = 0;
    while (us >> shift >= 2 * BUCKETS_AN_OCTAVE) shift++;
    int bucket = shift * BUCKETS_AN_OCTAVE + (int)(us >> shift);
    return bucket < BUCKETS ? bucket : BUCKETS - 1;
}

/* The upper edge of the bucket that holds a quantile. */
static double quantile_ms(const uint64_t *buckets, double quantile) {
    uint64_t count = 0, seen = 0;
    for (int at = 0; at < BUCKETS; at++) count += buckets[at];
    for (int at = 0; at < BUCKETS && count; at++) {
        if ((seen += buckets[at]) < quantile * count) continue;
        int shift = at < 2 * BUCKETS_AN_OCTAVE ? 0 : at / BUCKETS_AN_OCTAVE - 1;
        return ((uint64_t)(at - shift * BUCKETS_AN_OCTAVE + 1) << shift) / 1e3;
    }
    return 0;
}

/* Draws `count` peers from the ranks inside [first, end), or from those outside it. */
static int *draw_peers(int count, int first, int end, int outside) {
    int *peers = allocate(count, sizeof *peers), choices = outside ? size - (end - first) : end - first;
    for (int at = 0; at < count;) {
        int choice = choices ? (int)(draw() % choices) : 0;
        int peer = !choices ? rank : !outside ? first + choice : choice < first ? choice : choice + end - first;
        if (peer == rank && choices > 1) continue;
        if (peer % HOT_EVERY == 1 || draw() % HOT_WEIGHT == 0) peers[at++] = peer;
    }
    return peers;
}

static uint64_t key_of(int sender, uint64_t sequence) { return mix((uint64_t)sender << 40 | sequence); }
static int words_of(uint64_t key) { return WORDS_MIN + key % (WORDS_MAX - WORDS_MIN + 1); }

/* Sends and receives each wait in a ring, and are collected oldest first. */
static Message outgoing[SENDS], incoming[RECEIVES];
static MPI_Request sends[SENDS], receives[RECEIVES];
static uint64_t posted, completed;

static void send_one(int peer, uint64_t due_us, int crossing) {
    uint64_t *message = outgoing[posted % SENDS], key = key_of(rank, sent_to[peer]);
    message[0] = sent_to[peer]++, message[1] = due_us, message[2] = crossing;
    for (int at = 3; at < words_of(key); at++) message[at] = key * at + due_us;
    MPI_Isend(message, words_of(key), MPI_UINT64_T, peer, DATA, MPI_COMM_WORLD, &sends[posted++ % SENDS]);
}

static void collect_sends(void) {
    for (int done = 1; done && completed < posted; completed += done)
        MPI_Test(&sends[completed % SENDS], &done, MPI_STATUS_IGNORE);
}

static void post_receive(int slot) {
    MPI_Irecv(incoming[slot], WORDS_MAX, MPI_UINT64_T, MPI_ANY_SOURCE, DATA, MPI_COMM_WORLD, &receives[slot]);
}

/* Checks what has arrived, up to a bound that keeps a busy receiver sending. Returns whether more may wait. */
static int collect_receives(uint64_t timed_from_us) {
    for (int round = 0; round < 1024; round++) {
        int slot = received % RECEIVES, done, words;
        MPI_Status status;
        MPI_Test(&receives[slot], &done, &status);
        if (!done) return 0;
        MPI_Get_count(&status, MPI_UINT64_T, &words);
        uint64_t *message = incoming[slot], expected = received_from[status.MPI_SOURCE]++;
        uint64_t key = key_of(status.MPI_SOURCE, expected), now_us = wall_us(), due_us = message[1];
        CHECK(message[0] == expected, "rank %d got message %lu from %d, not %lu", rank, message[0], status.MPI_SOURCE, expected);
        int whole = words == words_of(key) && message[2] < 2;
        for (int at = 3; at < words; at++) whole &= message[at] == key * at + due_us;
        CHECK(whole, "rank %d got a damaged message from %d", rank, status.MPI_SOURCE);
        if (due_us >= timed_from_us) latencies[message[2]][bucket_of(now_us > due_us ? now_us - due_us : 0)]++;
        received++;
        post_receive(slot);
    }
    return 1;
}

/* Rank 0 watches the stop file, and the word spreads down a wide tree. */
static int told_to_stop(Ending *ending, double seconds) {
    int stop = 0;
    if (!ending->stop_file) return 0;
    if (rank == 0) stop = stop_file_exists(ending, seconds) || (ending->seconds && seconds >= ending->seconds);
    else MPI_Iprobe((rank - 1) / FAN_OUT, STOP, MPI_COMM_WORLD, &stop, MPI_STATUS_IGNORE);
    if (!stop) return 0;
    if (rank) MPI_Recv(NULL, 0, MPI_BYTE, (rank - 1) / FAN_OUT, STOP, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int child = FAN_OUT * rank + 1; child <= FAN_OUT * (rank + 1) && child < size; child++) {
        MPI_Request request;
        MPI_Isend(NULL, 0, MPI_BYTE, child, STOP, MPI_COMM_WORLD, &request);
        MPI_Request_free(&request);
    }
    return 1;
}

static void report(double seconds) {
    static uint64_t all[3][BUCKETS];
    uint64_t total;
    MPI_Reduce(latencies, all, 2 * BUCKETS, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    MPI_Reduce(&received, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank) return;
    for (int at = 0; at < BUCKETS; at++) all[2][at] = all[0][at] + all[1][at];
    for (int kind = 0; kind < 3; kind++)
        printf("%s p50-ms %.2f p99-ms %.2f p99.9-ms %.2f max-ms %.2f\n", (char *[]){"within", "across", "overall"}[kind],
               quantile_ms(all[kind], 0.5), quantile_ms(all[kind], 0.99), quantile_ms(all[kind], 0.999), quantile_ms(all[kind], 1));
    printf("traffic: ok ranks %d messages %lu per-second %.0f\n", size, total, total / seconds);
}

int main(int count, char **words) {
    Ending ending = {0};
    double rate = 10000, crossing = 0.25, peers = 32, tick_ms = 0.5, warm_up = 0, clock_probes = 0;
    const char *domains = "";
    MPI_Init(&count, &words);
    read_options(count, words, (Option[]){
        ENDING_OPTIONS(ending),
        {"--rate", "N     messages a second a rank (10000)", &rate, NULL},
        {"--domains", "A,B,C ranks in each domain, in rank order (one domain)", NULL, &domains},
        {"--crossing", "F     the share of messages that go to other domains (0.25)", &crossing, NULL},
        {"--peers", "N     peers drawn within the domain, and as many outside (32)", &peers, NULL},
        {"--tick-ms", "MS    sleep when there is nothing to do (0.5)", &tick_ms, NULL},
        {"--warm-up", "S     leave the first S seconds out of the latencies (0)", &warm_up, NULL},
        {"--clock-probes", "N     align the ranks' clocks by the best of N round trips (0)", &clock_probes, NULL},
        {0}});
    if (!ending.seconds && !ending.stop_file) ending.seconds = 5;
    CHECK(rate > 0 && peers >= 1, "--rate and --peers must be positive");
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);

    int first = 0, end = *domains ? 0 : size;
    for (char *rest = (char *)domains; end <= rank; rest += *rest == ',') {
        first = end;
        end += strtol(rest, &rest, 10);
        CHECK(end > first && end <= size, "--domains must add up to the %d ranks", size);
    }
    if (end - first == size) crossing = 0;
    int *near = draw_peers(peers, first, end, 0), *far = draw_peers(peers, first, end, 1);
    sent_to = allocate(size, sizeof *sent_to), received_from = allocate(size, sizeof *received_from);
    for (int slot = 0; slot < RECEIVES; slot++) post_receive(slot);

    align_clocks(clock_probes);
    MPI_Barrier(MPI_COMM_WORLD);
    uint64_t start_us = wall_us() + 300000;
    MPI_Bcast(&start_us, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
    uint64_t timed_from_us = start_us + warm_up * 1e6;
    double seconds, phase = draw() % 1000 / 1000.0;
    for (int printed = 0;;) {
        seconds = (int64_t)(wall_us() - start_us) / 1e6;
        if (ending.stop_file ? told_to_stop(&ending, seconds) : seconds >= ending.seconds) break;
        if (rank == 0 && seconds >= printed)
            printf("second %d sent %lu received %lu\n", printed++, posted, received);
        collect_sends();
        while ((posted + phase) / rate <= seconds && posted - completed < SENDS) {
            int crosses = draw() % 1000 < crossing * 1000;
            send_one((crosses ? far : near)[draw() % (int)peers], start_us + (posted + phase) / rate * 1e6, crosses);
        }
        if (!collect_receives(timed_from_us)) pause_for(tick_ms / 1e3);
    }

    /* What is still in flight is timed before the closing collective can delay it. */
    for (uint64_t until_us = wall_us() + 500000; wall_us() < until_us; collect_sends())
        if (!collect_receives(timed_from_us)) pause_for(tick_ms / 1e3);
    uint64_t expected;
    MPI_Reduce_scatter_block(sent_to, &expected, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    for (; received < expected || completed < posted; collect_sends())
        if (!collect_receives(timed_from_us)) pause_for(tick_ms / 1e3);
    MPI_Barrier(MPI_COMM_WORLD);
    collect_receives(timed_from_us);
    CHECK(received == expected, "rank %d got %lu messages, but %lu were sent to it", rank, received, expected);
    for (int slot = 0; slot < RECEIVES; slot++) {
        MPI_Cancel(&receives[slot]);
        MPI_Wait(&receives[slot], MPI_STATUS_IGNORE);
    }
    report(seconds);
    MPI_Finalize();
    return 0;
}
