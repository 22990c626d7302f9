/* Timers whose signals stay pending. Each must come as it would have with no stop. */
#include "check.h"

enum { PERIOD_SECONDS = 100000, MISSED = 7 };

static const struct itimerspec AT_ONCE = {{0, 0}, {0, 1}}, NEVER = {{0, 0}, {PERIOD_SECONDS, 0}};

/* Returns once it has fired. */
static timer_t expire(clockid_t clock, struct sigevent event, struct itimerspec setting) {
    timer_t timer;
    CHECK(timer_create(clock, &event, &timer) == 0 && timer_settime(timer, TIMER_ABSTIME, &setting, NULL) == 0);
    while (timer_gettime(timer, &setting), setting.it_value.tv_sec == 0 && setting.it_value.tv_nsec == 1) {}
    return timer;
}

static struct sigevent sending(int signal, int value) {
    return (struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal, .sigev_value.sival_int = value};
}

static struct sigevent to_this_thread(struct sigevent event) {
    event.sigev_notify = SIGEV_THREAD_ID;
    event._sigev_un._tid = gettid();
    return event;
}

/* The value of the next such signal, or -1. */
static int take(int signal) {
    sigset_t set;
    siginfo_t info;
    sigemptyset(&set);
    sigaddset(&set, signal);
    return sigtimedwait(&set, &info, &(struct timespec){0}) == signal ? info.si_value.sival_int : -1;
}

static void *leave_timer(void *timer) {
    struct sigevent event = to_this_thread(sending(SIGUSR1, 0));
    CHECK(timer_create(CLOCK_MONOTONIC, &event, timer) == 0 && timer_settime(*(timer_t *)timer, 0, &NEVER, NULL) == 0);
    return NULL;
}

int main(void) {
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);

    sigqueue(getpid(), SIGALRM, (union sigval){0});
    expire(CLOCK_MONOTONIC, sending(SIGALRM, 1), AT_ONCE);
    expire(CLOCK_BOOTTIME, sending(SIGALRM, 2), AT_ONCE);
    expire(CLOCK_PROCESS_CPUTIME_ID, sending(SIGALRM, 3), AT_ONCE);

    struct itimerspec behind = {{PERIOD_SECONDS, 0}, {time(NULL) - MISSED * PERIOD_SECONDS - 1000, 0}};
    timer_t periodic[2] = {expire(CLOCK_REALTIME, sending(SIGRTMIN, 1), behind)};
    periodic[1] = expire(CLOCK_REALTIME, to_this_thread(sending(SIGRTMIN, 0)), behind);
    sigqueue(getpid(), SIGRTMIN, (union sigval){2});

    /* Whether a new setting withdraws the signal depends on the kernel. */
    timer_settime(expire(CLOCK_MONOTONIC, sending(SIGUSR2, 0), AT_ONCE), 0, &NEVER, NULL);
    int undisturbed = take(SIGUSR2);
    timer_t renewed = expire(CLOCK_MONOTONIC, sending(SIGUSR2, 0), AT_ONCE), orphaned;

    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, leave_timer, &orphaned) == 0 && pthread_join(thread, NULL) == 0);
    for (say("ready"); running();) usleep(1000);

    for (int value = 0; value < 4; value++) CHECK(take(SIGALRM) == value);
    for (int value = 0; value < 3; value++) CHECK(take(SIGRTMIN) == value);
    CHECK(take(SIGALRM) == -1 && take(SIGRTMIN) == -1);
    struct itimerspec left;
    for (int at = 0; at < 2; at++) {
        CHECK(timer_getoverrun(periodic[at]) == MISSED && timer_gettime(periodic[at], &left) == 0);
        CHECK(left.it_value.tv_sec > PERIOD_SECONDS - 2000 && left.it_value.tv_sec < PERIOD_SECONDS - 900);
    }
    CHECK(timer_settime(renewed, 0, &NEVER, NULL) == 0 && take(SIGUSR2) == undisturbed);
    CHECK(timer_gettime(orphaned, &left) == 0 && left.it_value.tv_sec > PERIOD_SECONDS / 2);
    say("ok");
}
