/* Sets timers for a time of day, as for a last checkpoint before an allocation ends, and compares them with the clock. */
#include "case.h"
#include <time.h>

static void notify(union sigval value) {}

static int is_on_time(timer_t timer, time_t deadline) {
    struct itimerspec left;
    struct timespec before, after;
    clock_gettime(CLOCK_REALTIME, &before);
    timer_gettime(timer, &left);
    clock_gettime(CLOCK_REALTIME, &after);
    long late = before.tv_sec + left.it_value.tv_sec - deadline;
    printf("the timer will be %ld s late\n", late);
    return late <= 1 && after.tv_sec + left.it_value.tv_sec + 1 >= deadline;
}

int main(void) {
    timer_t signalling, calling;
    struct itimerspec setting = {.it_value.tv_sec = time(NULL) + 3600};
    begin();
    timer_create(CLOCK_REALTIME, NULL, &signalling);
    timer_create(CLOCK_REALTIME, &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = notify}, &calling);
    timer_settime(signalling, TIMER_ABSTIME, &setting, NULL);
    timer_settime(calling, TIMER_ABSTIME, &setting, NULL);
    ready();
    return end(is_on_time(signalling, setting.it_value.tv_sec) & is_on_time(calling, setting.it_value.tv_sec), "late");
}
