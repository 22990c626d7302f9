/* Threads that compute with less stack left than the frame of a signal takes. */
#include "check.h"
#include <stdatomic.h>
#include <sys/resource.h>
#include <threads.h>

enum { PLAIN, GIVEN_STACK, TINY_SIGNAL_STACK, NO_SIGNAL_STACK, C11, MAIN, KINDS };

static atomic_int deep, stopping;
static struct { char below[8192], stack[65536]; } __attribute__((aligned(4096))) given;
static char tiny[2048];

static void *compute(void *kind) {
    stack_t own;
    CHECK(sigaltstack(NULL, &own) == 0 && own.ss_flags == SS_DISABLE);
    if ((long)kind == TINY_SIGNAL_STACK) sigaltstack(&(stack_t){.ss_sp = tiny, .ss_size = sizeof tiny}, NULL);
    if ((long)kind == NO_SIGNAL_STACK) CHECK(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL) == 0);
    volatile char used[stack_left() - 500];
    for (deep++; !stopping;) used[0]++;
    return NULL;
}

static int compute_in_c11(void *kind) { return compute(kind) ? 1 : 7; }

static void *watch(void *unused) {
    while (deep < KINDS) usleep(1000);
    for (say("ready"); running();) usleep(1000);
    stopping = 1;
    pthread_exit(&stopping);
}

int main(void) {
    pthread_t threads[C11], watcher;
    for (long kind = 0; kind < C11; kind++) {
        pthread_attr_t attributes;
        pthread_attr_init(&attributes);
        pthread_attr_setstacksize(&attributes, 32768);
        if (kind == GIVEN_STACK) pthread_attr_setstack(&attributes, given.stack, sizeof given.stack);
        CHECK(pthread_create(&threads[kind], &attributes, compute, (void *)kind) == 0);
    }
    thrd_t modern;
    CHECK(thrd_create(&modern, compute_in_c11, (void *)C11) == thrd_success);
    CHECK(pthread_create(&watcher, NULL, watch, NULL) == 0);
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit);
    limit.rlim_cur = 1 << 20;
    CHECK(setrlimit(RLIMIT_STACK, &limit) == 0);
    compute((void *)MAIN);

    int status;
    void *result;
    CHECK(thrd_join(modern, &status) == thrd_success && status == 7);
    CHECK(pthread_join(watcher, &result) == 0 && result == &stopping);
    for (int kind = 0; kind < C11; kind++) CHECK(pthread_join(threads[kind], NULL) == 0);
    for (size_t at = 0; at < sizeof given.below; at++) CHECK(given.below[at] == 0);
    say("ok");
}
