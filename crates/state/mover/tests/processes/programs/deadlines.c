/* Spends a second, is moved, and then meets a sleep, a timer and a hard limit that end at given processor times. */
#include "check.h"
#include <sys/resource.h>

static volatile sig_atomic_t has_fired;
static void fire(int signal) { has_fired = 1; }
static double spent(void) { return (double)clock() / CLOCKS_PER_SEC; }
static struct timespec at(double time) { return (struct timespec){time, (time - (long)time) * 1e9}; }

static void *compute(void *unused) {
    while (spent() < 4.8) {}
    exit(1);
}

int main(void) {
    timer_t timer;
    CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){4, 4}) == 0);
    signal(SIGALRM, fire);
    CHECK(timer_create(CLOCK_PROCESS_CPUTIME_ID, NULL, &timer) == 0);
    while (spent() < 1) {}
    for (say("ready"); running();) usleep(10000);

    CHECK(pthread_create(&(pthread_t){0}, NULL, compute, NULL) == 0);
    double due = spent() + 0.1;
    struct timespec deadline = at(due);
    CHECK(clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, TIMER_ABSTIME, &deadline, NULL) == 0);
    CHECK(spent() > due - 0.01 && spent() < due + 0.8);
    due = spent() + 0.1;
    CHECK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value = at(due)}, NULL) == 0);
    while (!has_fired) {}
    CHECK(spent() > due - 0.01 && spent() < due + 0.8);
    for (say("ok");;) pause();
}
