/* Plain MPI that asks for its size and rank at every step, so that `causeway run --elastic=1` can add and
 * remove ranks at its barrier. Each step exchanges messages with near and far ranks, and checks them all.
 *
 * Rank 0 prints a line each second and when the size changes. `longest-ms` is the longest step since the
 * line before, so at a change it shows how long the job stood still. */
#include "common.h"

enum { WORDS = 16, DISTANCES = 3 };

/* What rank 0 tells the rest at each step. It is all that a joiner needs to know. */
typedef struct {
    long step, last;
    double seconds;
} Clock;

static uint64_t content(long step, int size, int sender, int message, int word) {
    return mix(mix(mix(mix(step) + size) + sender) + (uint64_t)message * WORDS + word);
}

static void exchange(long step, int rank, int size, int count) {
    const int distances[DISTANCES] = {1, size - 1, size / 2};
    uint64_t(*out)[WORDS] = allocate(count, sizeof *out), (*in)[WORDS] = allocate(count, sizeof *in);
    MPI_Request *requests = allocate(2 * count, sizeof *requests);
    MPI_Status *statuses = allocate(2 * count, sizeof *statuses);

    for (int at = 0; at < count; at++) {
        int distance = distances[at % DISTANCES];
        for (int word = 0; word < WORDS; word++) out[at][word] = content(step, size, rank, at, word);
        MPI_Irecv(in[at], WORDS, MPI_UINT64_T, (rank + size - distance) % size, 0, MPI_COMM_WORLD, &requests[at]);
        MPI_Isend(out[at], WORDS, MPI_UINT64_T, (rank + distance) % size, 0, MPI_COMM_WORLD, &requests[count + at]);
    }
    MPI_Waitall(2 * count, requests, statuses);
    for (int at = 0; at < count; at++)
        for (int word = 0; word < WORDS; word++)
            CHECK(in[at][word] == content(step, size, statuses[at].MPI_SOURCE, at, word),
                  "step %ld: message %d from rank %d to %d is wrong", step, at, statuses[at].MPI_SOURCE, rank);
    free(out), free(in), free(requests), free(statuses);

    long mine[2] = {1, rank}, all[2];
    MPI_Allreduce(mine, all, 2, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    CHECK(all[0] == size && all[1] == (long)size * (size - 1) / 2, "step %ld: the ranks disagree on the world", step);
}

int main(int count, char **words) {
    Ending ending = {0};
    double messages = 30, pause_ms = 10;
    MPI_Init(&count, &words);
    read_options(count, words, (Option[]){
        {"--steps", "N     end after step N (100, unless another end is given)", &ending.steps, NULL},
        ENDING_OPTIONS(ending),
        {"--messages", "N     messages a rank a step (30)", &messages, NULL},
        {"--pause-ms", "MS    idle time a step (10)", &pause_ms, NULL},
        {0}});
    setvbuf(stdout, NULL, _IOLBF, 0);

    Clock clock = {0}, printed = {0};
    double before = MPI_Wtime(), longest = 0;
    int rank, size, size_before = 0;
    do {
        MPI_Barrier(MPI_COMM_WORLD); /* The world changes here and nowhere else. */
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);

        double now = MPI_Wtime(), took = now - before;
        before = now;
        clock.step++;
        clock.seconds += took;
        clock.last = rank == 0 && should_end(&ending, clock.step, clock.seconds);
        long expected = clock.step;
        MPI_Bcast(&clock, sizeof clock, MPI_BYTE, 0, MPI_COMM_WORLD);
        CHECK(expected == 1 || clock.step == expected, "rank %d is at step %ld, not %ld", rank, expected, clock.step);

        if (took > longest) longest = took;
        if (size != size_before || clock.seconds - printed.seconds >= 1) {
            if (rank == 0)
                printf("step %ld seconds %.3f ranks %d longest-ms %.0f\n", clock.step, clock.seconds, size, longest * 1e3);
            printed = clock, size_before = size, longest = 0;
        }
        exchange(clock.step, rank, size, (int)messages);
        pause_for(pause_ms / 1e3);
    } while (!clock.last);

    if (rank == 0) printf("elastic: ok steps %ld ranks %d\n", clock.step, size);
    MPI_Finalize();
    return 0;
}
