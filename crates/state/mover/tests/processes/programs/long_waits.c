/* Waits with relative times, each far longer than the time between two stops. One more is cancelled. */
#include "check.h"
#include <linux/futex.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

enum { KINDS = 5, SECONDS = 2 };

static void *wait_once(void *kind) {
    struct timespec span = {SECONDS, 0}, left;
    int word = 0;
    double start = seconds();
    switch ((long)kind) {
    case 0: CHECK(usleep(SECONDS * 1000000) == 0); break;
    case 1: CHECK(nanosleep(&span, &left) == 0); break;
    case 2: CHECK(poll(NULL, 0, SECONDS * 1000) == 0); break;
    case 3: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &span) == -1 && errno == ETIMEDOUT); break;
    case 4: CHECK(clock_nanosleep(CLOCK_MONOTONIC, 0, &span, NULL) == 0); break;
    }
    CHECK(seconds() - start >= SECONDS && span.tv_sec == SECONDS);
    return NULL;
}

static void note(void *flag) { *(int *)flag = 1; }

static void *wait_for_cancellation(void *is_unwound) {
    pthread_cleanup_push(note, is_unwound);
    sleep(100000);
    pthread_cleanup_pop(0);
    return NULL;
}

int main(void) {
    pthread_t threads[KINDS], cancelled;
    int is_unwound = 0;
    pthread_create(&cancelled, NULL, wait_for_cancellation, &is_unwound);
    for (long kind = 0; kind < KINDS; kind++) pthread_create(&threads[kind], NULL, wait_once, (void *)kind);
    say("ready");
    for (int kind = 0; kind < KINDS; kind++) pthread_join(threads[kind], NULL);
    CHECK(mknod("woken", S_IFREG | 0644, 0) == 0);
    while (running()) usleep(1000);
    CHECK(pthread_cancel(cancelled) == 0 && pthread_join(cancelled, NULL) == 0 && is_unwound);
    say("ok");
}
