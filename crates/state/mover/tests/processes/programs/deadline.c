/* Sleeps until a moment on the monotonic clock. */
#include "check.h"

int main(void) {
    struct timespec until;
    clock_gettime(CLOCK_MONOTONIC, &until);
    until.tv_sec += 3;
    time_t start = time(NULL);
    say("ready");
    CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) == 0 && time(NULL) >= start + 2);
    while (running()) usleep(1000);
    say("ok");
}
