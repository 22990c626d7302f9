#include "case.h"
#include <poll.h>
#include <sched.h>
#include <sys/timerfd.h>

enum { TIMERS = 128 };

/* A timer belongs to the processor that has set it. */
static void go_to(int processor) {
    cpu_set_t one = {0};
    CPU_SET(processor, &one);
    sched_setaffinity(0, sizeof one, &one);
}

static void set(int timer) { timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1 + rand() % 60000000}, NULL); }

int main(void) {
    int timers[TIMERS], fired = 0;
    long count;
    begin();
    for (int at = 0; at < TIMERS; at++) set(timers[at] = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK));
    if (rank == 0) puts("ready");
    for (; access("stop", F_OK); usleep(200)) {
        go_to(rand() % sysconf(_SC_NPROCESSORS_CONF));
        for (int at = 0; at < TIMERS; at++)
            if (read(timers[at], &count, sizeof count) > 0) set(timers[at]);
    }
    while (fired < TIMERS && poll(&(struct pollfd){timers[fired], POLLIN}, 1, 10000)) fired++;
    return end(fired == TIMERS, "a timer never fires");
}
