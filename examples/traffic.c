/* An open-loop traffic generator. Each rank sends small messages at a steady rate to all other ranks, of which a few
 * are far busier than the rest. A rare message is long. Receivers probe for those and for some of the others. Halo
 * exchanges and reductions go on throughout. Every message is checked for content, order and count.
 *
 * Latency runs from when a message was due, not from when it was sent, so a sender that falls behind
 * counts against the result. It is read from the wall clock: on several machines, use --clock-probes. */
#include <signal.h>

#include "causeway.h"
#include "common.h"
#include "latency.h"

enum {
    WORDS_MIN = 4, WORDS_MAX = 32, LONG_OCTAVES = 7, /* 32 to 256 bytes, or up to 32 KB: 151 on average */
    LONG_WORDS_MAX = WORDS_MAX << LONG_OCTAVES, LONG_EVERY = 1000,
    SENDS = 8192, RECEIVES = 64,
    TAKEN_A_ROUND = 1024, /* keeps a busy receiver sending */
    BUSY_EVERY = 32,
    NEIGHBOURS = 4, HALO_WORDS = 512,
    JUDGED_SECONDS = 10, STOPPED_SECONDS = 5,
};
enum { POSTED, PROBED, HALO };  /* tags */
enum { WITHIN, ACROSS, STEP, KINDS }; /* of latency */

static int rank, size;
static double probed = 0.25;
static uint64_t start_us;
/* For each peer and each of the first two tags. */
static uint64_t (*sent_to)[2], (*received_from)[2], received;
/* Messages of earlier epochs, and those left out. Rank 0 takes them over before others leave. */
static uint64_t settled, shed;

/* Latencies, by the second in which the message or step was due. */
static Histogram (*latencies)[KINDS];
static int seconds_held;

static void hold_seconds(int seconds) {
    if (seconds <= seconds_held) return;
    CHECK((latencies = realloc(latencies, seconds * sizeof *latencies)), "out of memory");
    memset(latencies + seconds_held, 0, (seconds - seconds_held) * sizeof *latencies);
    seconds_held = seconds;
}

static void record(int kind, uint64_t due_us, uint64_t now_us) {
    int second = (due_us - start_us) / 1000000;
    hold_seconds(second + 1);
    latencies[second][kind][bucket_of(now_us > due_us ? now_us - due_us : 0)]++;
}

static uint64_t draw(void) {
    static uint64_t draws;
    return mix((uint64_t)rank << 40 | draws++);
}

static int happens(double chance) { return draw() >> 11 < chance * (1ull << 53); }

/* The other ranks of this domain, or those of the others: the usual ones, and the busy ones. */
typedef struct {
    int *ranks[2], count[2];
    double busy_share;
} Peers;

static Peers peers_of(int first, int end, int outside, double busiest) {
    Peers peers = {.ranks = {allocate(size, sizeof(int)), allocate(size, sizeof(int))}};
    for (int peer = 0; peer < size; peer++) {
        int busy = peer % BUSY_EVERY == 1;
        if (peer != rank && (peer < first || peer >= end) == outside) peers.ranks[busy][peers.count[busy]++] = peer;
    }
    if (!peers.count[0]) peers.ranks[0][peers.count[0]++] = rank;
    peers.busy_share = busiest * peers.count[1] / (peers.count[0] + peers.count[1]);
    if (peers.busy_share > 0.5) peers.busy_share = 0.5;
    return peers;
}

static int draw_peer(const Peers *peers) {
    int busy = happens(peers->busy_share);
    return peers->ranks[busy][(draw() >> 32) * peers->count[busy] >> 32];
}

/* A message is its sequence number, its time due, whether it crosses and its length, and then filling. */
static uint64_t key_of(int sender, uint64_t sequence) { return mix((uint64_t)sender << 40 | sequence); }

/* Sends and receives each wait in a ring, and are collected oldest first. */
static uint64_t outgoing[SENDS][WORDS_MAX], *outgoing_long[SENDS], incoming[RECEIVES][WORDS_MAX];
static MPI_Request sends[SENDS], receives[RECEIVES];
static uint64_t posted, completed, taken;

static void send_one(int peer, uint64_t due_us, int crosses) {
    int words = WORDS_MIN + draw() % (WORDS_MAX - WORDS_MIN + 1), tag = happens(probed) ? PROBED : POSTED;
    uint64_t *message = outgoing[posted % SENDS];
    if (draw() % LONG_EVERY == 0) {
        int least = WORDS_MAX << draw() % LONG_OCTAVES;
        words = least + 1 + draw() % least, tag = PROBED;
        message = outgoing_long[posted % SENDS] = allocate(words, sizeof *message);
    }
    uint64_t key = key_of(rank, sent_to[peer][tag]);
    message[0] = sent_to[peer][tag]++, message[1] = due_us, message[2] = 2 * words + crosses;
    for (int at = 3; at < words; at++) message[at] = key * at + due_us;
    MPI_Isend(message, words, MPI_UINT64_T, peer, tag, MPI_COMM_WORLD, &sends[posted++ % SENDS]);
}

static void collect_sends(void) {
    for (int done; completed < posted; completed++) {
        MPI_Test(&sends[completed % SENDS], &done, MPI_STATUS_IGNORE);
        if (!done) return;
        if (outgoing_long[completed % SENDS]) free(outgoing_long[completed % SENDS]), outgoing_long[completed % SENDS] = NULL;
    }
}

static void post_receive(int slot) {
    MPI_Irecv(incoming[slot], WORDS_MAX, MPI_UINT64_T, MPI_ANY_SOURCE, POSTED, MPI_COMM_WORLD, &receives[slot]);
}

static void check_message(const uint64_t *message, const MPI_Status *status) {
    int words, source = status->MPI_SOURCE;
    MPI_Get_count(status, MPI_UINT64_T, &words);
    uint64_t expected = received_from[source][status->MPI_TAG]++, key = key_of(source, expected), due_us = message[1];
    CHECK(message[0] == expected, "rank %d got message %lu from %d, not %lu", rank, message[0], source, expected);
    int whole = words >= WORDS_MIN && message[2] / 2 == (uint64_t)words;
    for (int at = 3; at < words; at++) whole &= message[at] == key * at + due_us;
    CHECK(whole, "rank %d got a damaged message from %d", rank, source);
    record(message[2] % 2 ? ACROSS : WITHIN, due_us, wall_us());
    received++;
}

/* Each of these takes one message, if one has come. */
static int take_posted(void) {
    int slot = taken % RECEIVES, done;
    MPI_Status status;
    MPI_Test(&receives[slot], &done, &status);
    if (!done) return 0;
    check_message(incoming[slot], &status);
    post_receive(slot), taken++;
    return 1;
}

static int take_probed(void) {
    static uint64_t message[LONG_WORDS_MAX];
    int found;
    MPI_Status status;
    MPI_Iprobe(MPI_ANY_SOURCE, PROBED, MPI_COMM_WORLD, &found, &status);
    if (!found) return 0;
    MPI_Recv(message, LONG_WORDS_MAX, MPI_UINT64_T, status.MPI_SOURCE, PROBED, MPI_COMM_WORLD, &status);
    check_message(message, &status);
    return 1;
}

/* Returns whether more may wait. */
static int collect_receives(void) {
    int left[2] = {TAKEN_A_ROUND, TAKEN_A_ROUND};
    while (left[POSTED] && take_posted()) left[POSTED]--;
    while (left[PROBED] && take_probed()) left[PROBED]--;
    return !left[POSTED] || !left[PROBED];
}

/* A step is a halo exchange on a torus, and then a reduction, which also carries rank 0's word to stop. */
static struct {
    enum { RESTING, EXCHANGING, REDUCING, ENDED } phase;
    uint64_t number, due_us, halos[2][NEIGHBOURS][HALO_WORDS], sums[2];
    MPI_Request requests[2 * NEIGHBOURS];
} step;

static int neighbour(int side) {
    int width = 1;
    while (width * width < size) width++;
    return (rank + size + (side < 2 ? 1 : width) * (side % 2 ? -1 : 1)) % size;
}

static uint64_t halo_word(int sender, int side, int at) { return key_of(sender, step.number) * (at + 1) + side; }

static int step_has_completed(int count, int blocks) {
    int done = 1;
    MPI_Status statuses[2 * NEIGHBOURS];
    if (blocks) MPI_Waitall(count, step.requests, statuses);
    else MPI_Testall(count, step.requests, &done, statuses);
    return done;
}

static void advance_step(uint64_t period_us, int blocks, int stop) {
    if (step.phase == RESTING && wall_us() >= step.due_us) {
        for (int side = 0; side < NEIGHBOURS; side++) {
            for (int at = 0; at < HALO_WORDS; at++) step.halos[0][side][at] = halo_word(rank, side, at);
            MPI_Irecv(step.halos[1][side], HALO_WORDS, MPI_UINT64_T, neighbour(side ^ 1), HALO + side, MPI_COMM_WORLD, &step.requests[side]);
            MPI_Isend(step.halos[0][side], HALO_WORDS, MPI_UINT64_T, neighbour(side), HALO + side, MPI_COMM_WORLD, &step.requests[NEIGHBOURS + side]);
        }
        step.phase = EXCHANGING;
    }
    if (step.phase == EXCHANGING && step_has_completed(2 * NEIGHBOURS, blocks)) {
        for (int side = 0; side < NEIGHBOURS; side++)
            for (int at = 0, sender = neighbour(side ^ 1); at < HALO_WORDS; at++)
                CHECK(step.halos[1][side][at] == halo_word(sender, side, at), "rank %d got a damaged halo from %d", rank, sender);
        step.sums[0] = rank + step.number, step.sums[1] = stop;
        MPI_Iallreduce(MPI_IN_PLACE, step.sums, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD, step.requests);
        step.phase = REDUCING;
    }
    if (step.phase == REDUCING && step_has_completed(1, blocks)) {
        CHECK(step.sums[0] == (uint64_t)size * (size - 1) / 2 + size * step.number, "rank %d got a wrong sum", rank);
        uint64_t now_us = wall_us();
        record(STEP, step.due_us, now_us);
        /* Steps that a long one has overrun are left out. */
        step.due_us += period_us * ((now_us - step.due_us) / period_us + 1);
        step.number++, step.phase = step.sums[1] ? ENDED : RESTING;
    }
}

/* Stops every thread of this rank, until a timer continues it. */
static void stop_for_a_while(void) {
    timer_t timer;
    CHECK(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT}, &timer), "no timer");
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = STOPPED_SECONDS}, NULL);
    raise(SIGSTOP);
}

/* The sum of the histograms of some kinds and seconds. It lasts until the next call. */
static const uint64_t *sum_of(int first_kind, int last_kind, int from, int to) {
    static uint64_t sum[BUCKETS];
    memset(sum, 0, sizeof sum);
    for (int second = from; second < to; second++)
        for (int kind = first_kind; kind <= last_kind; kind++)
            for (int at = 0; at < BUCKETS; at++) sum[at] += latencies[second][kind][at];
    return sum;
}

static void print_quantiles(const char *name, const uint64_t *sum) {
    printf("%s p50-ms %.2f p99-ms %.2f p99.9-ms %.2f max-ms %.2f\n", name, quantile_ms(sum, 0.5), quantile_ms(sum, 0.99),
           quantile_ms(sum, 0.999), quantile_ms(sum, 1));
}

/* Moves every rank's counts and latencies to rank 0. */
static void gather_figures(void) {
    int end;
    uint64_t counts[2] = {settled, shed}, totals[2] = {0};
    MPI_Allreduce(&seconds_held, &end, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    hold_seconds(end);
    MPI_Reduce(rank ? latencies : MPI_IN_PLACE, latencies, end * KINDS * BUCKETS, MPI_UINT32_T, MPI_SUM, 0, MPI_COMM_WORLD);
    MPI_Reduce(counts, totals, 2, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank) memset(latencies, 0, end * sizeof *latencies);
    settled = totals[0], shed = totals[1];
}

static void report(double seconds, int warm_up) {
    int end = seconds_held;
    while (end > 1 && !count_of(sum_of(WITHIN, ACROSS, end - 1, end))) end--;
    for (int second = 0; second < end; second++) {
        printf("due-in %d messages %lu", second, count_of(sum_of(WITHIN, ACROSS, second, second + 1)));
        printf(" p99-ms %.2f", quantile_ms(sum_of(WITHIN, WITHIN, second, second + 1), 0.99));
        printf(" %.2f\n", quantile_ms(sum_of(ACROSS, ACROSS, second, second + 1), 0.99));
    }
    if (warm_up >= end) warm_up = 0;
    print_quantiles("within", sum_of(WITHIN, WITHIN, warm_up, end));
    print_quantiles("across", sum_of(ACROSS, ACROSS, warm_up, end));
    print_quantiles("overall", sum_of(WITHIN, ACROSS, warm_up, end));
    print_quantiles("steps", sum_of(STEP, STEP, warm_up, end));
    int judged = end - warm_up < 2 * JUDGED_SECONDS ? (end - warm_up + 1) / 2 : JUDGED_SECONDS;
    double first_ms = quantile_ms(sum_of(WITHIN, ACROSS, warm_up, warm_up + judged), 0.99);
    double last_ms = quantile_ms(sum_of(WITHIN, ACROSS, end - judged, end), 0.99);
    int held = !shed && last_ms <= 1.25 * first_ms + 5 && last_ms < 1000;
    printf("verdict %s first-p99-ms %.2f last-p99-ms %.2f shed %lu\n", held ? "held" : "not-held", first_ms, last_ms, shed);
    printf("traffic: ok ranks %d messages %lu per-second %.0f\n", size, settled, settled / seconds);
}

static Peers peers[2];

/* Begins the traffic of an epoch. Returns whether there is another domain. */
static int open_ledger(const char *domains, double busiest, int is_elastic) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int first = 0, end = *domains ? 0 : size;
    for (char *rest = (char *)domains; end <= rank; rest += *rest == ',') {
        first = end;
        end += strtol(rest, &rest, 10);
        if (is_elastic && !*rest) end = size;
        CHECK(end > first && end <= size, "--domains must add up to the %d ranks", size);
    }
    for (int outside = 0; outside < 2; outside++) peers[outside] = peers_of(first, end, outside, busiest);
    sent_to = allocate(size, sizeof *sent_to), received_from = allocate(size, sizeof *received_from);
    for (int slot = 0; slot < RECEIVES; slot++) post_receive(slot);
    return end - first < size;
}

/* Takes what is still in flight, and checks that each rank got as many messages as were sent to it. */
static void close_ledger(double tick_ms) {
    uint64_t expected[2];
    MPI_Request ledger;
    MPI_Ireduce_scatter_block(sent_to, expected, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD, &ledger);
    for (int drawn = 0; !drawn || received < expected[0] + expected[1] || completed < posted; collect_sends()) {
        if (!drawn) MPI_Test(&ledger, &drawn, MPI_STATUS_IGNORE);
        if (!collect_receives()) pause_for(tick_ms / 1e3);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    collect_receives();
    CHECK(received == expected[0] + expected[1], "rank %d got %lu messages, but %lu were sent to it", rank, received, expected[0] + expected[1]);
    for (int slot = 0; slot < RECEIVES; slot++) {
        MPI_Cancel(&receives[slot]);
        MPI_Wait(&receives[slot], MPI_STATUS_IGNORE);
    }
    settled += received, received = taken = 0;
    for (int at = 0; at < 4; at++) free(peers[at / 2].ranks[at % 2]);
    free(sent_to), free(received_from);
}

/* Rank 0 says when the run began, and which step is next. No rank has then still to open its ledger. */
static void share_progress(void) {
    uint64_t progress[3] = {start_us, step.number, step.due_us};
    if (rank) memset(progress, 0, sizeof progress);
    MPI_Allreduce(MPI_IN_PLACE, progress, 3, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    start_us = progress[0], step.number = progress[1], step.due_us = progress[2];
}

/* Makes a pending change of the world's size, and returns whether there was one. Messages that fall due meanwhile are late. */
static int adopt_change(double tick_ms) {
    int pending, new_size, adopted, *new_ranks = allocate(size, sizeof *new_ranks);
    causeway_pending(&pending, &new_size, new_ranks);
    CHECK(!pending || new_ranks[0] == 0, "rank 0 holds the figures, and cannot leave");
    free(new_ranks);
    if (!pending) return 0;
    close_ledger(tick_ms);
    if (new_size < size) gather_figures();
    causeway_adopt(&adopted);
    return 1;
}

int main(int count, char **words) {
    Ending ending = {0};
    double rate = 10000, crossing = 0.25, busiest = 8, step_ms = 200, blocks = 0, tick_ms = 0.5, warm_up = 0, clock_probes = 0;
    double shed_ms = 0, surge_rate = 0, surge_from = 0, surge_seconds = 60, stop_at = 0, elastic = 0;
    const char *domains = "";
    MPI_Init(&count, &words);
    read_options(count, words, (Option[]){
        ENDING_OPTIONS(ending),
        {"--rate", "N     messages a second a rank (10000)", &rate, NULL},
        {"--domains", "A,B,C ranks in each domain, in rank order (one domain)", NULL, &domains},
        {"--crossing", "F     the share of messages that go to other domains (0.25)", &crossing, NULL},
        {"--busiest", "F     one rank in 32 gets F times the mean (8)", &busiest, NULL},
        {"--probed", "F     the share of short messages that a probe finds (0.25)", &probed, NULL},
        {"--step-ms", "MS    the period of the halo exchanges and reductions (200)", &step_ms, NULL},
        {"--blocking", "0|1   wait for them, and neither send nor receive meanwhile (0)", &blocks, NULL},
        {"--tick-ms", "MS    sleep when there is nothing to do (0.5)", &tick_ms, NULL},
        {"--shed-ms", "MS    leave out messages that cannot be posted within MS (never)", &shed_ms, NULL},
        {"--surge-rate", "N     another rate, from --surge-from", &surge_rate, NULL},
        {"--surge-from", "S     (0)", &surge_from, NULL},
        {"--surge-seconds", "S     (60)", &surge_seconds, NULL},
        {"--stop-at", "S     stop a busy receiver for 5 s at second S (never)", &stop_at, NULL},
        {"--elastic", "0|1   let ranks join and leave the last domain, between steps (0)", &elastic, NULL},
        {"--warm-up", "S     leave the first S seconds out of the latencies (0)", &warm_up, NULL},
        {"--clock-probes", "N     align the ranks' clocks by the best of N round trips (0)", &clock_probes, NULL},
        {0}});
    if (!ending.seconds && !ending.stop_file) ending.seconds = 60;
    CHECK(rate > 0 && step_ms >= 0.001, "--rate and --step-ms must be positive");
    CHECK(!elastic || !clock_probes, "--elastic needs ranks that share a clock");
    setvbuf(stdout, NULL, _IOLBF, 0);

    int is_joiner, pending, new_size, adopted;
    causeway_is_joiner(&is_joiner);
    if (is_joiner) causeway_pending(&pending, &new_size, NULL), causeway_adopt(&adopted);
    if (!open_ledger(domains, busiest, elastic)) crossing = 0;
    if (!is_joiner) {
        align_clocks(rank, size, clock_probes);
        MPI_Barrier(MPI_COMM_WORLD);
        step.due_us = start_us = wall_us() + 300000;
    }
    share_progress();
    double due = draw() % 1000 / 1000.0 / rate, sent_until = ending.seconds ? ending.seconds : 1e9;
    if (is_joiner) due += (wall_us() - start_us) / 1e6;
    for (int printed = 0, stop = 0; step.phase != ENDED || due < sent_until;) {
        double seconds = (int64_t)(wall_us() - start_us) / 1e6;
        if (rank == 0 && seconds >= printed) printf("second %d sent %lu received %lu\n", printed++, posted, received);
        if (rank == 0) stop |= seconds >= sent_until || stop_file_exists(&ending, seconds);
        if (rank == 1 && stop_at && seconds >= stop_at) stop_for_a_while(), stop_at = 0;
        if (step.phase == ENDED && seconds < sent_until) sent_until = seconds;
        collect_sends();
        while (due <= seconds && due < sent_until) {
            int crosses = happens(crossing);
            if (shed_ms && due < seconds - shed_ms / 1e3) shed++;
            else if (posted - completed == SENDS) break;
            else send_one(draw_peer(&peers[crosses]), start_us + (uint64_t)(due * 1e6), crosses);
            due += 1 / (surge_rate && due >= surge_from && due < surge_from + surge_seconds ? surge_rate : rate);
        }
        uint64_t steps_before = step.number;
        advance_step(step_ms * 1e3, blocks, stop);
        if (elastic && step.number > steps_before && step.phase == RESTING && adopt_change(tick_ms)) {
            open_ledger(domains, busiest, elastic);
            share_progress();
            if (rank == 0) printf("world of %d ranks\n", size);
        }
        if (!collect_receives()) pause_for(tick_ms / 1e3);
    }

    close_ledger(tick_ms);
    gather_figures();
    if (rank == 0) report(sent_until, warm_up);
    MPI_Finalize();
    return 0;
}
