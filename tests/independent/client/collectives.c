/* Collective calls, a window and children. What each step does follows from its number. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "client.h"

#define COUNT_MAX 30000

static double mine[COUNT_MAX], result[COUNT_MAX];
static MPI_Win window;

/* Magnitudes differ so widely that any other order of addition gives other bits. */
static double term(int at) {
    uint64_t bits = mix(mix((uint64_t)world.step << 32 | me) + at);
    return ldexp((double)(int32_t)bits, (bits >> 32) % 40);
}

static int reduce(const char *call, int count, int root) {
    int probe = mix(world.step + 7) % count, code;
    for (int at = 0; at < count; at++) mine[at] = term(at);
    record("gave %d %a", world.step, mine[probe]);
    if (!strcmp(call, "Allreduce")) code = MPI_Allreduce(mine, result, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    else if (!strcmp(call, "Scan")) code = MPI_Scan(mine, result, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    else code = MPI_Reduce(mine, result, count, MPI_DOUBLE, MPI_SUM, root, MPI_COMM_WORLD);
    if (!succeeded(call, code)) return 0;
    if (strcmp(call, "Reduce") || world.rank == root)
        record("sum %d %s %a %u", world.step, call, result[probe], digest(result, count * sizeof *result));
    return 1;
}

static int broadcast(int count, int root) {
    fill(mine, count * sizeof *mine, world.step * 1000 + me);
    if (world.rank == root) record("offered %d -1 %u", world.step, digest(mine, count * sizeof *mine));
    if (!succeeded("Bcast", MPI_Bcast(mine, count, MPI_DOUBLE, root, MPI_COMM_WORLD))) return 0;
    record("got %d %d -1 %u", world.step, world.clients[root], digest(mine, count * sizeof *mine));
    return 1;
}

static int all_to_all(int count) {
    size_t bytes = count * sizeof *mine;
    fill(mine, world.size * bytes, world.step * 1000 + me);
    for (int rank = 0; rank < world.size; rank++)
        record("offered %d %d %u", world.step, world.clients[rank], digest(mine + rank * count, bytes));
    if (!succeeded("Alltoall", MPI_Alltoall(mine, count, MPI_DOUBLE, result, count, MPI_DOUBLE, MPI_COMM_WORLD))) return 0;
    for (int rank = 0; rank < world.size; rank++)
        record("got %d %d %d %u", world.step, world.clients[rank], me, digest(result + rank * count, bytes));
    return 1;
}

int call_a_collective(void) {
    uint64_t bits = mix(world.step + 3);
    int count = 1 + (bits >> 8) % (bits >> 40 & 3 ? 20 : COUNT_MAX), root = (bits >> 48) % world.size;
    switch (bits % 6) {
    case 0: return reduce("Reduce", count, root);
    case 1: return reduce("Scan", count, root);
    case 2: return broadcast(count, root);
    case 3: return all_to_all(count < world.size ? count : count / world.size / 2 + 1);
    default: return reduce("Allreduce", count, root);
    }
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
    MPI_Info_set(info, "domain", domains[mix(world.step) % 3]);
    int code = MPI_Comm_spawn(program, arguments, 2, info, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
    MPI_Info_free(&info);
    record("spawned %d %d", world.step, class_of(code));
    if (code != MPI_SUCCESS) return;
    succeeded("Bcast", MPI_Bcast(&world.step, 1, MPI_INT, world.rank ? MPI_PROC_NULL : MPI_ROOT, children));
    succeeded("Comm_disconnect", MPI_Comm_disconnect(&children));
}

void be_a_child(MPI_Comm parent) {
    int step;
    MPI_Bcast(&step, 1, MPI_INT, 0, parent);
    record("child %d", step);
    MPI_Comm_disconnect(&parent);
}
