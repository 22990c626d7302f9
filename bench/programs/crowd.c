/* The floor under the `shared` scene of bench/messaging: the same step, with no MPI and no network.
 *
 * Eight processes on each of the first eight cores compute, exchange an 8 KB halo and sum a value, all through
 * shared memory and futexes. It prints what a step costs beyond its compute. */
#define _GNU_SOURCE
#include <linux/futex.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "compute.h"

enum { CORES = 8, CROWD = 8, RANKS = CORES * CROWD, HALO_BYTES = 8192, STEPS = 300 };

typedef struct {
    _Alignas(128) atomic_uint count, awaited;
} Counter;

static struct {
    Counter halos[RANKS], gathered[CORES], released[RANKS], leaders;
    char halo[RANKS][2][HALO_BYTES];
} *shared;
static int rank;

/* Only the last of the awaited counts wakes the sleeper. */
static void add(Counter *counter) {
    if (++counter->count == counter->awaited) syscall(SYS_futex, &counter->count, FUTEX_WAKE, 1);
}

static void await(Counter *counter, unsigned count) {
    counter->awaited = count;
    for (unsigned seen; (seen = counter->count) < count;) syscall(SYS_futex, &counter->count, FUTEX_WAIT, seen, NULL);
    counter->awaited = 0;
}

static void halo(void) {
    static char out[HALO_BYTES], in[2][HALO_BYTES];
    static unsigned turn;
    for (int side = 0; side < 2; side++) {
        int peer = (rank + (side ? 1 : RANKS - 1)) % RANKS;
        memcpy(shared->halo[peer][side], out, HALO_BYTES);
        add(&shared->halos[peer]);
    }
    await(&shared->halos[rank], 2 * ++turn);
    memcpy(in, shared->halo[rank], sizeof in);
    out[0] = in[0][turn % HALO_BYTES] + in[1][turn % HALO_BYTES];
}

/* Each core's first rank gathers its others, meets the other cores' in one round, and lets its own go. */
static void meet(void) {
    static unsigned turn;
    turn++;
    if (rank % CROWD) return add(&shared->gathered[rank / CROWD]), await(&shared->released[rank], turn);
    await(&shared->gathered[rank / CROWD], (CROWD - 1) * turn);
    for (shared->leaders.count++; shared->leaders.count < CORES * turn;) sched_yield();
    for (int other = 1; other < CROWD; other++) add(&shared->released[rank + other]);
}

static double seconds_for(int communicates) {
    struct timespec began, ended;
    meet();
    clock_gettime(CLOCK_MONOTONIC, &began);
    for (int step = 0; step < STEPS; step++) {
        compute_turns(COMPUTE_TURNS);
        if (communicates) halo(), meet();
    }
    meet();
    clock_gettime(CLOCK_MONOTONIC, &ended);
    return ended.tv_sec - began.tv_sec + 1e-9 * (ended.tv_nsec - began.tv_nsec);
}

static int take_core(int wanted) {
    cpu_set_t allowed, own;
    CPU_ZERO(&own);
    sched_getaffinity(0, sizeof allowed, &allowed);
    for (int core = 0; core < CPU_SETSIZE; core++)
        if (CPU_ISSET(core, &allowed) && wanted-- == 0) CPU_SET(core, &own);
    return sched_setaffinity(0, sizeof own, &own);
}

int main(void) {
    cpu_set_t allowed;
    if (sched_getaffinity(0, sizeof allowed, &allowed) || CPU_COUNT(&allowed) < CORES)
        return fprintf(stderr, "this needs %d cores\n", CORES), 1;
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) return perror("mmap"), 1;
    for (int child = 1; child < RANKS && rank == 0; child++)
        if (fork() == 0) rank = child;
    if (take_core(rank / CROWD)) return perror("sched_setaffinity"), 1;
    double alone = seconds_for(0), whole = seconds_for(1);
    if (rank == 0)
        printf("compute %.0f us, step %.0f us, %.1f%% more\n", alone / STEPS * 1e6, whole / STEPS * 1e6,
               100 * (whole / alone - 1));
    while (wait(NULL) > 0) {}
    return 0;
}
