/* Collective calls, a window and children. What each call does follows from its number. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "client.h"

#define COUNT_MAX 30000
#define ROUNDS_MAX 256
#define ONE_WAY_KINDS 5

/* Among whom a step's calls are made. */
enum occasion { WORLD, PART, SCENE, OCCASIONS };

/* Consecutive ranks of the world, and the number of their present call. */
struct circle {
    MPI_Comm comm;
    const int *clients;
    int rank, size;
    long call;
};

static double mine[COUNT_MAX], result[COUNT_MAX];
static MPI_Win window;

/* Magnitudes differ so widely that any other order of addition gives other bits. */
static double term(uint32_t seed, int at) {
    uint64_t bits = mix(mix(mix(seed) + me) + at);
    return ldexp((double)(int32_t)bits, (bits >> 32) % 40);
}

static int completed(const struct circle *all, const char *name, int root, double began, int code) {
    if (code == MPI_SUCCESS) record("completed %ld %s %d %.6f", all->call, name, root, began);
    return succeeded(name, code);
}

static int reduce(const struct circle *all, const char *name, int count, int root) {
    int is_cut = !strcmp(name, "Reduce_scatter_block"), probe = mix(all->call + 7) % count, code;
    uint32_t seed = salt();
    for (int at = 0; at < (is_cut ? count * all->size : count); at++) mine[at] = term(seed, at);
    record("gave %ld %a", all->call, mine[is_cut ? root * count + probe : probe]);
    const void *input = mix(all->call + 9) % 2 ? MPI_IN_PLACE : mine;
    if (input == MPI_IN_PLACE) memcpy(result, mine, (is_cut ? count * all->size : count) * sizeof *mine);
    double began = now();
    if (is_cut) code = MPI_Reduce_scatter_block(input, result, count, MPI_DOUBLE, MPI_SUM, all->comm);
    else if (!strcmp(name, "Allreduce")) code = MPI_Allreduce(input, result, count, MPI_DOUBLE, MPI_SUM, all->comm);
    else if (!strcmp(name, "Scan")) code = MPI_Scan(input, result, count, MPI_DOUBLE, MPI_SUM, all->comm);
    else code = MPI_Reduce(all->rank == root ? input : mine, result, count, MPI_DOUBLE, MPI_SUM, root, all->comm);
    if (!completed(all, name, root, began, code)) return 0;
    if (strncmp(name, "Reduce", 6) || all->rank == root)
        record("sum %ld %s %a %u %d", all->call, name, result[probe], digest(result, count * sizeof *result), count);
    return 1;
}

static int broadcast(const struct circle *all, int count, int root) {
    fill(mine, count * sizeof *mine, salt() + me);
    if (all->rank == root) record("offered %ld -1 %u", all->call, digest(mine, count * sizeof *mine));
    double began = now();
    if (!completed(all, "Bcast", root, began, MPI_Bcast(mine, count, MPI_DOUBLE, root, all->comm))) return 0;
    record("got %ld %d -1 %u", all->call, all->clients[root], digest(mine, count * sizeof *mine));
    return 1;
}

static int gather(const struct circle *all, int count, int root) {
    size_t bytes = count * sizeof *mine;
    fill(mine, bytes, salt() + me);
    record("offered %ld -1 %u", all->call, digest(mine, bytes));
    double began = now();
    int code = MPI_Gather(mine, count, MPI_DOUBLE, result, count, MPI_DOUBLE, root, all->comm);
    if (!completed(all, "Gather", root, began, code)) return 0;
    for (int rank = 0; rank < all->size && all->rank == root; rank++)
        record("got %ld %d -1 %u", all->call, all->clients[rank], digest(result + rank * count, bytes));
    return 1;
}

static int scatter(const struct circle *all, int count, int root) {
    size_t bytes = count * sizeof *mine;
    fill(mine, all->size * bytes, salt() + me);
    for (int rank = 0; rank < all->size && all->rank == root; rank++)
        record("offered %ld %d %u", all->call, all->clients[rank], digest(mine + rank * count, bytes));
    double began = now();
    int code = MPI_Scatter(mine, count, MPI_DOUBLE, result, count, MPI_DOUBLE, root, all->comm);
    if (!completed(all, "Scatter", root, began, code)) return 0;
    record("got %ld %d %d %u", all->call, all->clients[root], me, digest(result, bytes));
    return 1;
}

static int all_gather(const struct circle *all, int count) {
    size_t bytes = count * sizeof *mine;
    fill(mine, bytes, salt() + me);
    record("offered %ld -1 %u", all->call, digest(mine, bytes));
    if (!succeeded("Allgather", MPI_Allgather(mine, count, MPI_DOUBLE, result, count, MPI_DOUBLE, all->comm))) return 0;
    for (int rank = 0; rank < all->size; rank++)
        record("got %ld %d -1 %u", all->call, all->clients[rank], digest(result + rank * count, bytes));
    return 1;
}

static int all_to_all(const struct circle *all, int count) {
    size_t bytes = count * sizeof *mine;
    fill(mine, all->size * bytes, salt() + me);
    for (int rank = 0; rank < all->size; rank++)
        record("offered %ld %d %u", all->call, all->clients[rank], digest(mine + rank * count, bytes));
    if (!succeeded("Alltoall", MPI_Alltoall(mine, count, MPI_DOUBLE, result, count, MPI_DOUBLE, all->comm))) return 0;
    for (int rank = 0; rank < all->size; rank++)
        record("got %ld %d %d %u", all->call, all->clients[rank], me, digest(result + rank * count, bytes));
    return 1;
}

static int wait_for_all(const struct circle *all) {
    record("entered %ld", all->call);
    if (!succeeded("Barrier", MPI_Barrier(all->comm))) return 0;
    record("passed %ld", all->call);
    return 1;
}

static int call_one_way(const struct circle *all, int kind, int count, int each, int root) {
    switch (kind) {
    case 0: return reduce(all, "Reduce", count, root);
    case 1: return reduce(all, "Scan", count, root);
    case 2: return broadcast(all, count, root);
    case 3: return gather(all, each, root);
    default: return scatter(all, each, root);
    }
}

/* Mostly short, or next to a power of two. The world's barrier is left to `meet`, since the world may change in it. */
static int call_one(const struct circle *all) {
    uint64_t bits = mix(all->call + 3), size = mix(bits);
    int count = size % 4 == 0 ? 1 + (size >> 8) % COUNT_MAX : size % 4 == 1 ? (2 << (size >> 8) % 14) + (size >> 32) % 3 - 1
                                                                             : 1 + (size >> 8) % 20;
    int each = count < all->size ? count : count / all->size / 2 + 1, root = (bits >> 48) % all->size;
    if (each * all->size > COUNT_MAX) each = 1;
    if (bits % 12 < ONE_WAY_KINDS) return call_one_way(all, bits % 12, count, each, root);
    switch (bits % 12 - ONE_WAY_KINDS) {
    case 0: return all_to_all(all, each);
    case 1: return all_gather(all, each);
    case 2: return reduce(all, "Reduce_scatter_block", each, root);
    case 3:
        if (all->comm != MPI_COMM_WORLD) return wait_for_all(all);
        /* fall through */
    default: return reduce(all, "Allreduce", count, root);
    }
}

static void number_call(struct circle *all, enum occasion occasion, int first, int round) {
    all->call = (((long)OCCASIONS * world.step + occasion) * RANKS_MAX + first) * ROUNDS_MAX + round;
    if (all->rank == 0) record("call %ld %d %d %d", all->call, world.step, first, all->size);
}

/* One call; or, among ranks that shared a domain as the step began, call after call for 50 ms, so that moves fall in them. */
static int call_in_circle(MPI_Comm comm, int first, int size, enum occasion occasion) {
    struct circle all = {comm, world.clients + first, world.rank - first, size, 0};
    int goes_on = size > 1;
    for (int rank = first; rank < first + size; rank++) goes_on &= world.domains[rank] == world.domains[first];
    double began = now();
    for (int round = 0; round == 0 || (goes_on && round < ROUNDS_MAX); round++) {
        number_call(&all, occasion, first, round);
        if (!call_one(&all)) return 0;
        if (round % 8 != 7) continue;
        goes_on = now() < began + 0.05;
        if (!succeeded("Bcast", MPI_Bcast(&goes_on, 1, MPI_INT, 0, comm))) return 0;
    }
    return 1;
}

int call_collectives(void) { return call_in_circle(MPI_COMM_WORLD, 0, world.size, WORLD); }

/* The non-blocking form of each call that only gives, and after a fifth of a second the blocking form of one. */
void give_one_way(int kind) {
    static const char *const names[ONE_WAY_KINDS] = {"Ireduce", "Iscan", "Ibcast", "Igather", "Iscatter"};
    struct circle all = {MPI_COMM_WORLD, world.clients, world.rank, world.size, 0};
    int root = mix(world.step) % world.size, out[RANKS_MAX] = {0}, in[ONE_WAY_KINDS][RANKS_MAX] = {0};
    MPI_Request requests[ONE_WAY_KINDS];
    number_call(&all, SCENE, 0, 0);
    double began = now();
    MPI_Ireduce(out, in[0], 1, MPI_INT, MPI_SUM, root, all.comm, &requests[0]);
    MPI_Iscan(out, in[1], 1, MPI_INT, MPI_SUM, all.comm, &requests[1]);
    MPI_Ibcast(in[2], 1, MPI_INT, root, all.comm, &requests[2]);
    MPI_Igather(out, 1, MPI_INT, in[3], 1, MPI_INT, root, all.comm, &requests[3]);
    MPI_Iscatter(out, 1, MPI_INT, in[4], 1, MPI_INT, root, all.comm, &requests[4]);
    for (int open = ONE_WAY_KINDS, has_blocked = 0; open || !has_blocked; usleep(2000)) {
        int at, done, code = MPI_Testany(ONE_WAY_KINDS, requests, &at, &done, MPI_STATUS_IGNORE);
        if (at != MPI_UNDEFINED) completed(&all, names[at], root, began, code), open--;
        if (has_blocked || now() < began + 0.2) continue;
        call_one_way(&all, kind, 1, 1, root);
        has_blocked = 1;
    }
}

/* Only for jobs in which nobody dies: a split that failed on some ranks would leave the others waiting for them. */
void call_collectives_in_parts(void) {
    MPI_Comm part;
    static const int widths[] = {2, 2, 3, 4, 4, 5, 8};
    int width = widths[mix(world.step + 5) % (sizeof widths / sizeof *widths)], first = world.rank / width * width;
    if (!succeeded("Comm_split", MPI_Comm_split(MPI_COMM_WORLD, first, 0, &part))) return;
    call_in_circle(part, first, first + width <= world.size ? width : world.size - first, PART);
    MPI_Comm_free(&part);
}

void open_window(void) {
    long *counter;
    MPI_Win_allocate(sizeof *counter, sizeof *counter, MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &window);
    *counter = 0;
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_lock_all(0, window);
}

/* Each rank hands out numbered tickets, so an access that is lost or repeated shows. */
void take_a_ticket(void) {
    long one = 1, ticket;
    int rank = draw(world.size);
    MPI_Fetch_and_op(&one, &ticket, MPI_LONG, rank, 0, MPI_SUM, window);
    MPI_Win_flush(rank, window);
    record("ticket %d %ld", rank, ticket);
}

void close_window(void) {
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
}

void spawn_children(const char *program, const char *folder) {
    static const char *const domains[] = {"home", "east", "west"};
    char *arguments[] = {(char *)folder, NULL};
    MPI_Comm children;
    MPI_Info info;
    MPI_Info_create(&info);
    int domain = mix(world.step) % 3;
    MPI_Info_set(info, "domain", domains[domain == 1 && is_told("spawn-not-in-east") ? 2 : domain]);
    record("spawning %d", world.step);
    int code = MPI_Comm_spawn(program, arguments, 2, info, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
    MPI_Info_free(&info);
    record("spawned %d %d", world.step, class_of(code));
    if (code != MPI_SUCCESS) return;
    succeeded("Bcast", MPI_Bcast(&world.step, 1, MPI_INT, world.rank ? MPI_PROC_NULL : MPI_ROOT, children));
    uint32_t answers[2][2];
    int root = world.rank ? MPI_PROC_NULL : MPI_ROOT;
    if (succeeded("Gather", MPI_Gather(NULL, 0, MPI_UINT32_T, answers, 2, MPI_UINT32_T, root, children)) && !world.rank)
        for (int child = 0; child < 2; child++) record("got %d %u -3 %u", world.step, answers[child][0], answers[child][1]);
    succeeded("Comm_disconnect", MPI_Comm_disconnect(&children));
}

/* Some live long enough to be in a snapshot or a move. */
void be_a_child(MPI_Comm parent) {
    int step;
    MPI_Bcast(&step, 1, MPI_INT, 0, parent);
    record("child %d", step);
    fputs("a child speaks\n", stderr);
    usleep(mix(step + 1) % 3 ? 0 : 800000);
    uint32_t answer[2] = {me, salt()};
    record("offered %d -3 %u", step, answer[1]);
    MPI_Gather(answer, 2, MPI_UINT32_T, NULL, 0, MPI_UINT32_T, 0, parent);
    MPI_Comm_disconnect(&parent);
}
