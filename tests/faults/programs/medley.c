/* Draws one kind of MPI operation after another, the same on every rank, and checks each result.
 * It reaches what plain traffic does not: large payloads, every collective route, communicators made on
 * the way, the direct path between busy pairs, windows, MPI-IO and spawn.
 *
 *   medley NAME      runs until the file NAME.stop exists */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define WORD MPI_UINT64_T
enum { WORDS_MAX = 1 << 18 };

static uint64_t step, increments, out[WORDS_MAX], in[WORDS_MAX];
static MPI_Win counters;
static MPI_File file;
static char *program;

#define REQUIRE(condition)                                                           \
    do                                                                               \
        if (!(condition)) {                                                          \
            fprintf(stderr, "WRONG at step %lu in %s: %s\n", step, __func__, #condition); \
            MPI_Abort(MPI_COMM_WORLD, 99);                                           \
        }                                                                            \
    while (0)

/* A communicator, this process's place in it, and the draws that its members share. */
typedef struct {
    MPI_Comm comm;
    int rank, size, root, count;
} Round;

static uint64_t mix(uint64_t value) {
    value = (value + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 29) * 0x94d049bb133111eb;
    return value ^ value >> 32;
}

/* What `rank` contributes at `at` in this step. */
static uint64_t word(int rank, int at) { return mix(step << 32 | rank) * (2 * at + 1); }

static uint64_t sum_below(int ranks, int at) { return ranks ? sum_below(ranks - 1, at) + word(ranks - 1, at) : 0; }

static void broadcast(Round r) {
    MPI_Bcast(out, r.count, WORD, r.root, r.comm);
    for (int at = 0; at < r.count; at++) REQUIRE(out[at] == word(r.root, at));
}

static void reduce_while_gathering(Round r) {
    uint64_t all[r.size];
    MPI_Request requests[2];
    MPI_Iallreduce(out, in, r.count, WORD, MPI_SUM, r.comm, &requests[0]);
    MPI_Iallgather(out, 1, WORD, all, 1, WORD, r.comm, &requests[1]);
    MPI_Barrier(r.comm);
    usleep(20000);
    for (int at = 0; at < 2; at++) MPI_Wait(&requests[at], MPI_STATUS_IGNORE);
    for (int at = 0; at < r.count; at++) REQUIRE(in[at] == sum_below(r.size, at));
    for (int at = 0; at < r.size; at++) REQUIRE(all[at] == word(at, 0));
}

static void reduce_and_scan(Round r) {
    MPI_Reduce(out, in, r.count, WORD, MPI_SUM, r.root, r.comm);
    for (int at = 0; at < r.count && r.rank == r.root; at++) REQUIRE(in[at] == sum_below(r.size, at));
    MPI_Scan(out, in, r.count, WORD, MPI_SUM, r.comm);
    for (int at = 0; at < r.count; at++) REQUIRE(in[at] == sum_below(r.rank + 1, at));
}

static void transpose(Round r) {
    int each = r.count / r.size;
    MPI_Alltoall(out, each, WORD, in, each, WORD, r.comm);
    for (int at = 0; at < each * r.size; at++) REQUIRE(in[at] == word(at / each, r.rank * each + at % each));
    MPI_Reduce_scatter_block(out, in, each, WORD, MPI_SUM, r.comm);
    for (int at = 0; at < each; at++) REQUIRE(in[at] == sum_below(r.size, r.rank * each + at));
}

static void shift_synchronously(Round r) {
    int source = (r.rank + r.size - r.root) % r.size;
    MPI_Request request;
    MPI_Issend(out, r.count, WORD, (r.rank + r.root) % r.size, 0, r.comm, &request);
    MPI_Recv(in, r.count, WORD, source, 0, r.comm, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int at = 0; at < r.count; at++) REQUIRE(in[at] == word(source, at));
}

static void rally(Round r) {
    int partner = (r.rank ^ 1) < r.size ? r.rank ^ 1 : r.rank, count = r.count % 5000 + 1;
    for (int at = 0; at < count + 12; at++) out[at] = word(r.rank, at);
    for (int stroke = 0; stroke < 12; stroke++) {
        MPI_Sendrecv(out + stroke, count, WORD, partner, 1, in, count, WORD, partner, 1, r.comm, MPI_STATUS_IGNORE);
        for (int at = 0; at < count; at++) REQUIRE(in[at] == word(partner, stroke + at));
    }
}

/* An addition that was applied twice, or never, shows in the count. */
static void count_in_a_window(Round world) {
    uint64_t one = 1, seen;
    MPI_Win_lock_all(0, counters);
    for (int target = 0; target < world.size; target++) MPI_Accumulate(&one, 1, WORD, target, 0, 1, WORD, MPI_SUM, counters);
    MPI_Win_flush_all(counters);
    MPI_Barrier(world.comm);
    MPI_Fetch_and_op(NULL, &seen, WORD, world.root, 0, MPI_NO_OP, counters);
    MPI_Win_unlock_all(counters);
    MPI_Barrier(world.comm);
    REQUIRE(seen == (increments += world.size));
}

static void pass_through_a_file(Round world) {
    int count = world.count / 8, other = (world.rank + world.root) % world.size;
    MPI_File_write_at_all(file, 8L * count * world.rank, out, count, WORD, MPI_STATUS_IGNORE);
    MPI_File_sync(file), MPI_Barrier(world.comm), MPI_File_sync(file);
    MPI_File_read_at(file, 8L * count * other, in, count, WORD, MPI_STATUS_IGNORE);
    for (int at = 0; at < count; at++) REQUIRE(in[at] == word(other, at));
    MPI_Barrier(world.comm);
}

static void meet(MPI_Comm others, int is_child) {
    MPI_Comm merged;
    int size, one = 1, total;
    MPI_Intercomm_merge(others, is_child, &merged);
    MPI_Comm_size(merged, &size);
    MPI_Allreduce(&one, &total, 1, MPI_INT, MPI_SUM, merged);
    REQUIRE(total == size);
    MPI_Comm_free(&merged);
    MPI_Comm_disconnect(&others);
}

/* A fault may get a spawn refused, but then on every rank. */
static void spawn(Round world) {
    MPI_Comm children;
    MPI_Comm_set_errhandler(world.comm, MPI_ERRORS_RETURN);
    int refusals, refused = MPI_Comm_spawn(program, MPI_ARGV_NULL, 2, MPI_INFO_NULL, world.root, world.comm, &children,
                                           MPI_ERRCODES_IGNORE) != MPI_SUCCESS;
    MPI_Comm_set_errhandler(world.comm, MPI_ERRORS_ARE_FATAL);
    MPI_Allreduce(&refused, &refusals, 1, MPI_INT, MPI_SUM, world.comm);
    REQUIRE(refusals == refused * world.size);
    if (!refused) meet(children, 0);
}

static void take_step(void) {
    static void (*const anywhere[])(Round) = {broadcast, reduce_while_gathering, reduce_and_scan, transpose, shift_synchronously, rally};
    static void (*const on_world[])(Round) = {count_in_a_window, pass_through_a_file, spawn};
    uint64_t draw = mix(step), kind = draw % 15;
    Round round = {.comm = MPI_COMM_WORLD, .count = 1 + mix(draw) % (1 << (draw >> 8) % 19)};
    MPI_Comm_rank(round.comm, &round.rank);
    if (6 <= kind && kind < 12) MPI_Comm_split(MPI_COMM_WORLD, mix(draw + round.rank) % 2, mix(draw - round.rank) % 8, &round.comm);
    MPI_Comm_rank(round.comm, &round.rank);
    MPI_Comm_size(round.comm, &round.size);
    round.root = (draw >> 16) % round.size;
    for (int at = 0; at < round.count; at++) out[at] = word(round.rank, at);
    (kind < 12 ? anywhere[kind % 6] : on_world[kind - 12])(round);
    if (round.comm != MPI_COMM_WORLD) MPI_Comm_free(&round.comm);
}

int main(int count, char **words) {
    char stop_file[256];
    uint64_t *counter;
    int rank, stop = 0;
    MPI_Comm parents;
    MPI_Init(&count, &words);
    MPI_Comm_get_parent(&parents);
    if (parents != MPI_COMM_NULL) return meet(parents, 1), MPI_Finalize();

    program = words[0];
    snprintf(stop_file, sizeof stop_file, "%s.stop", words[1]);
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &counters);
    *counter = 0;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    for (MPI_Barrier(MPI_COMM_WORLD); !stop; step++) {
        take_step();
        if (rank == 0) printf("step %lu\n", step), stop = !access(stop_file, F_OK);
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_File_close(&file);
    MPI_Win_free(&counters);
    return MPI_Finalize();
}
