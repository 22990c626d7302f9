/* One thread in each kind of wait. None may return early, or with an error. */
#include "check.h"
#include <poll.h>
#include <semaphore.h>
#include <sys/select.h>

enum { KINDS = 8, MILLISECONDS = 15 };

static struct timespec deadline(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    time.tv_nsec += MILLISECONDS * 1000000;
    time.tv_sec += time.tv_nsec / 1000000000;
    time.tv_nsec %= 1000000000;
    return time;
}

static void *sleep_again_and_again(void *kind) {
    sem_t never;
    sem_init(&never, 0, 0);
    sigset_t unsent;
    sigemptyset(&unsent);
    sigaddset(&unsent, SIGUSR2);
    while (running()) {
        double start = seconds();
        struct timespec span = {0, MILLISECONDS * 1000000}, until = deadline(CLOCK_MONOTONIC);
        switch ((long)kind) {
        case 0: CHECK(usleep(MILLISECONDS * 1000) == 0); break;
        case 1: CHECK(nanosleep(&span, &span) == 0); break;
        case 2: CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) == 0); break;
        case 3: CHECK(poll(NULL, 0, MILLISECONDS) == 0); break;
        case 4: CHECK(select(0, NULL, NULL, NULL, &(struct timeval){0, MILLISECONDS * 1000}) == 0); break;
        case 5: CHECK(ppoll(NULL, 0, &span, &unsent) == 0); break;
        case 6: CHECK(sem_clockwait(&never, CLOCK_MONOTONIC, &until) == -1 && errno == ETIMEDOUT); break;
        case 7: CHECK(sigtimedwait(&unsent, NULL, &span) == -1 && errno == EAGAIN); break;
        }
        CHECK(seconds() - start > MILLISECONDS * 0.00099);
    }
    return NULL;
}

static void *sleep_for_good(void *kind) {
    if (kind) pause(); else sleep(100000);
    CHECK(!"woken");
}

int main(void) {
    pthread_t threads[KINDS], unused;
    for (long kind = 0; kind < KINDS; kind++) pthread_create(&threads[kind], NULL, sleep_again_and_again, (void *)kind);
    for (long kind = 0; kind < 2; kind++) pthread_create(&unused, NULL, sleep_for_good, (void *)kind);
    say("ready");
    for (int kind = 0; kind < KINDS; kind++) pthread_join(threads[kind], NULL);
    say("ok");
}
