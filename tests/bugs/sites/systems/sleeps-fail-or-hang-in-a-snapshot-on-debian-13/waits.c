/* Threads take turns at poll and usleep, and the program has no signal handler. Neither may fail, or never return. */
#include "case.h"
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <time.h>

enum { THREADS = 8 };
static volatile int over, faults;
static int quiet[2];

static void check(const char *call, int result) {
    if (result && faults++ < 20) printf("bad %s gave %d (%s)\n", call, result, strerror(errno));
}

static void *waiter(void *unused) {
    struct pollfd nothing = {quiet[0], POLLIN};
    while (!over) {
        check("poll", poll(&nothing, 1, 1));
        check("usleep", usleep(200));
    }
    return unused;
}

int main(void) {
    begin();
    pipe(quiet);
    pthread_t threads[THREADS];
    for (int at = 0; at < THREADS; at++) pthread_create(&threads[at], NULL, waiter, NULL);
    ready();
    over = 1;
    struct timespec deadline = {time(NULL) + 5};
    for (int at = 0; at < THREADS; at++)
        if (pthread_timedjoin_np(threads[at], NULL, &deadline)) faults++, puts("bad a wait of 1 ms never returned");
    return end(!faults, "failed");
}
