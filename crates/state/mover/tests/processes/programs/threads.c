#include "check.h"
#include <immintrin.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/auxv.h>

static atomic_int stopping;
static pthread_barrier_t started;

/* These keep a counter in every lane of a register, and make no call while they do. */
__attribute__((target("avx"))) static void *count_in_ymm(void *unused) {
    __m256d lanes = _mm256_setzero_pd();
    double count = 0;
    for (pthread_barrier_wait(&started); !stopping; count++) lanes += 1;
    CHECK(lanes[0] == count && lanes[3] == count);
    return NULL;
}

__attribute__((target("avx512f"))) static void *count_in_zmm(void *unused) {
    __m512d lanes = _mm512_setzero_pd();
    double count = 0;
    for (pthread_barrier_wait(&started); !stopping; count++) lanes += 1;
    CHECK(lanes[0] == count && lanes[7] == count);
    return NULL;
}

static void *nothing(void *unused) { return malloc(100); }

/* Stops find this one holding the allocator's lock, or halfway through starting a thread. */
static void *churn(void *unused) {
    for (pthread_barrier_wait(&started); !stopping;) {
        pthread_t thread;
        void *memory;
        CHECK(pthread_create(&thread, NULL, nothing, NULL) == 0 && pthread_join(thread, &memory) == 0);
        free(realloc(memory, 1 << 20));
    }
    return NULL;
}

static void *block_every_signal(void *unused) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, NULL);
    pthread_setname_np(pthread_self(), "blocker");
    for (pthread_barrier_wait(&started); !stopping;) usleep(1000);

    char name[16];
    CHECK(pthread_getname_np(pthread_self(), name, sizeof name) == 0 && !strcmp(name, "blocker"));
    CHECK(pthread_sigmask(SIG_SETMASK, NULL, &all) == 0 && sigismember(&all, SIGTERM));
    /* This needs the thread's cached id, and then its rseq area, to be right. */
    cpu_set_t allowed, one;
    CHECK(pthread_getaffinity_np(pthread_self(), sizeof allowed, &allowed) == 0);
    for (int cpu = 0, tried = 0; cpu < CPU_SETSIZE && tried < 2; cpu++) {
        if (!CPU_ISSET(cpu, &allowed)) continue;
        CPU_ZERO(&one);
        CPU_SET(cpu, &one);
        CHECK(sched_setaffinity(0, sizeof one, &one) == 0 && sched_getcpu() == cpu);
        tried++;
    }
    return NULL;
}

/* A stop must fit on the smallest stack there is, also with a signal pending. */
static void *run_on_little_stack(void *unused) {
    volatile char used[3000];
    used[0] = 1;
    sigset_t one;
    sigemptyset(&one);
    sigaddset(&one, SIGUSR1);
    pthread_sigmask(SIG_BLOCK, &one, NULL);
    raise(SIGUSR1);
    while (!stopping) usleep(1000);
    return NULL;
}

int main(void) {
    pthread_t little;
    pthread_attr_t least;
    pthread_attr_init(&least);
    /* The kernel's own signal frame takes up to 12 KiB, on processors with AMX. */
    pthread_attr_setstacksize(&least, 16384 + getauxval(AT_MINSIGSTKSZ));
    CHECK(pthread_create(&little, &least, run_on_little_stack, NULL) == 0);

    pthread_mutex_t plain = PTHREAD_MUTEX_INITIALIZER, recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
    pthread_rwlock_t shared = PTHREAD_RWLOCK_INITIALIZER;
    pthread_mutex_lock(&plain);
    pthread_mutex_lock(&recursive);
    pthread_rwlock_wrlock(&shared);

    void *(*work[4])(void *) = {churn, block_every_signal};
    int count = 2;
    if (__builtin_cpu_supports("avx")) work[count++] = count_in_ymm;
    if (__builtin_cpu_supports("avx512f")) work[count++] = count_in_zmm;
    pthread_t threads[4];
    pthread_barrier_init(&started, NULL, count + 1);
    for (int at = 0; at < count; at++) CHECK(pthread_create(&threads[at], NULL, work[at], NULL) == 0);
    pthread_barrier_wait(&started);

    for (say("ready"); running();) {
        long sum = 0;
#pragma omp parallel for reduction(+ : sum) num_threads(3)
        for (long at = 0; at < 100000; at++) sum += at;
        CHECK(sum == 4999950000);
    }
    stopping = 1;
    CHECK(pthread_join(little, NULL) == 0);
    for (int at = 0; at < count; at++) CHECK(pthread_join(threads[at], NULL) == 0);
    CHECK(pthread_mutex_unlock(&plain) == 0);
    /* The C library does this with the signal that stops threads. */
    CHECK(setuid(getuid()) == 0);
    if (keeps_ids()) {
        CHECK(pthread_mutex_unlock(&recursive) == 0);
        CHECK(pthread_rwlock_unlock(&shared) == 0 && pthread_rwlock_trywrlock(&shared) == 0);
    }
    say("ok");
}
