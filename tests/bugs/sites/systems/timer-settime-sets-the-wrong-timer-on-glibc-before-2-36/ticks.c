/* Sets one POSIX timer for an hour and another for a tenth of a second, and waits for the first signal. */
#include "case.h"
#include <gnu/libc-version.h>
#include <time.h>

static void set(int signal, struct timespec span) {
    timer_t timer;
    if (timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal}, &timer)) perror("timer_create");
    if (timer_settime(timer, 0, &(struct itimerspec){.it_value = span}, NULL)) perror("timer_settime");
}

int main(void) {
    sigset_t both;
    sigemptyset(&both), sigaddset(&both, SIGALRM), sigaddset(&both, SIGUSR1), sigprocmask(SIG_BLOCK, &both, NULL);
    begin();
    printf("glibc %s\n", gnu_get_libc_version());
    set(SIGUSR1, (struct timespec){.tv_sec = 3600});
    set(SIGALRM, (struct timespec){.tv_nsec = 100000000});
    int rung = sigtimedwait(&both, NULL, &(struct timespec){.tv_sec = 10});
    return end(rung == SIGALRM, rung == SIGUSR1 ? "the hour's timer rang at once" : "no timer rang");
}
