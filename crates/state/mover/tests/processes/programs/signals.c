#include "check.h"
#include <stdatomic.h>
#include <sys/time.h>

static atomic_int alarms, ticks, callbacks, on_own_stack;
static char own_stack[1 << 16];

static void on_alarm(int signal) { alarms++; }
static void on_tick(int signal, siginfo_t *info, void *context) { ++*(atomic_int *)info->si_value.sival_ptr; }
static void callback(union sigval value) { callbacks += value.sival_int; }

static void on_user(int signal) {
    char here;
    on_own_stack = own_stack <= &here && &here < own_stack + sizeof own_stack;
}

static timer_t start_timer(struct sigevent event, long seconds, long nanoseconds) {
    timer_t timer;
    struct itimerspec setting = {{seconds, nanoseconds}, {seconds, nanoseconds}};
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    CHECK(timer_settime(timer, 0, &setting, NULL) == 0);
    return timer;
}

int main(void) {
    sigaltstack(&(stack_t){.ss_sp = own_stack, .ss_size = sizeof own_stack}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_user, .sa_flags = SA_ONSTACK}, NULL);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = on_tick, .sa_flags = SA_SIGINFO}, NULL);
    signal(SIGALRM, on_alarm);
    signal(SIGHUP, SIG_IGN);
    sigset_t blocked, pending;
    sigemptyset(&blocked);
    sigaddset(&blocked, SIGUSR1);
    sigaddset(&blocked, SIGUSR2);
    sigaddset(&blocked, SIGRTMAX);
    sigprocmask(SIG_BLOCK, &blocked, NULL);
    raise(SIGUSR1);
    kill(getpid(), SIGUSR2);
    for (int value = 0; value < 3; value++) sigqueue(getpid(), SIGRTMAX, (union sigval){value});

    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    timer_delete(start_timer((struct sigevent){.sigev_notify = SIGEV_NONE}, 1, 0));
    timer_t slow = start_timer((struct sigevent){.sigev_notify = SIGEV_NONE}, 5000, 0);
    start_timer((struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN,
                                  .sigev_value.sival_ptr = &ticks},
                0, 200000);
    start_timer((struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = callback,
                                  .sigev_value.sival_int = 1},
                0, 5000000);
    for (say("ready"); running();) usleep(1000);

    alarms = ticks = callbacks = 0;
    for (double start = seconds(); alarms < 3 || ticks < 3 || callbacks < 3; usleep(1000))
        CHECK(seconds() - start < 60);
    struct itimerspec left;
    CHECK(timer_gettime(slow, &left) == 0 && left.it_value.tv_sec > 4000 && left.it_value.tv_sec < 5000);
    raise(SIGHUP);
    siginfo_t info;
    sigemptyset(&pending);
    sigaddset(&pending, SIGRTMAX);
    for (int value = 0; value < 3; value++)
        CHECK(sigtimedwait(&pending, &info, &(struct timespec){0}) > 0 && info.si_value.sival_int == value);
    CHECK(sigtimedwait(&pending, &info, &(struct timespec){0}) == -1);
    CHECK(sigpending(&pending) == 0 && sigismember(&pending, SIGUSR2) && !on_own_stack);
    sigdelset(&blocked, SIGUSR2);
    sigprocmask(SIG_UNBLOCK, &blocked, NULL);
    CHECK(on_own_stack);
    say("ok");
}
