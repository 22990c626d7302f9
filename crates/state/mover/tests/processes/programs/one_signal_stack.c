/* Threads that all give the same buffer as their stack for a crash handler. */
#include "check.h"
#include <stdatomic.h>

enum { THREADS = 4 };

static atomic_int started, stopping;
static char shared[65536];

static void *compute(void *own) {
    CHECK(sigaltstack(&(stack_t){.ss_sp = shared, .ss_size = sizeof shared}, NULL) == 0);
    for (started++; !stopping;) continue;
    return own;
}

int main(void) {
    pthread_t threads[THREADS];
    for (int at = 0; at < THREADS; at++) CHECK(pthread_create(&threads[at], NULL, compute, &threads[at]) == 0);
    while (started < THREADS) usleep(1000);
    for (say("ready"); running();) usleep(1000);
    stopping = 1;
    void *result;
    for (int at = 0; at < THREADS; at++) CHECK(pthread_join(threads[at], &result) == 0 && result == &threads[at]);
    say("ok");
}
