/* Compares every clock and timer that counts elapsed time with the wall clock, at each step, until the file `stop` appears. */
#include "../../moves/programs/check.h"
#include <sys/time.h>
#include <sys/times.h>
#include <time.h>

enum { HOUR = 3600, CLOCKS = 9 };
static const char *names[CLOCKS] = {"MPI_Wtime", "monotonic", "raw", "coarse", "boot", "times", "alarm", "timer", "deadline"};
static timer_t span, deadline;

static double read_clock(clockid_t clock) {
    struct timespec now;
    CHECK(clock_gettime(clock, &now) == 0);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static double left(timer_t timer) {
    struct itimerspec setting;
    CHECK(timer_gettime(timer, &setting) == 0);
    return setting.it_value.tv_sec + 1e-9 * setting.it_value.tv_nsec;
}

static void read_all(double *readings) {
    struct itimerval alarm;
    CHECK(getitimer(ITIMER_REAL, &alarm) == 0);
    double all[CLOCKS] = {MPI_Wtime(), read_clock(CLOCK_MONOTONIC), read_clock(CLOCK_MONOTONIC_RAW),
                          read_clock(CLOCK_MONOTONIC_COARSE), read_clock(CLOCK_BOOTTIME), times(NULL) / 100.,
                          -alarm.it_value.tv_sec - 1e-6 * alarm.it_value.tv_usec, -left(span), -left(deadline)};
    memcpy(readings, all, sizeof all);
}

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    alarm(HOUR);
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &span) == 0 && timer_create(CLOCK_REALTIME, NULL, &deadline) == 0);
    CHECK(timer_settime(span, 0, &(struct itimerspec){.it_value.tv_sec = HOUR}, NULL) == 0);
    CHECK(timer_settime(deadline, TIMER_ABSTIME, &(struct itimerspec){.it_value.tv_sec = time(NULL) + HOUR}, NULL) == 0);

    double first[CLOCKS], last[CLOCKS], now[CLOCKS], began_by, began = read_clock(CLOCK_REALTIME);
    read_all(first), read_all(last), began_by = read_clock(CLOCK_REALTIME);
    for (int step = 0; !all_stop(); step++, usleep(100000)) {
        double least = read_clock(CLOCK_REALTIME) - began_by;
        read_all(now);
        double most = read_clock(CLOCK_REALTIME) - began;
        for (int at = 0; at < CLOCKS; at++) {
            /* The time between an image's age being read and its restorer starting is not counted. */
            double passed = now[at] - first[at];
            if (now[at] < last[at] || passed < least - 4 || passed > most + 0.1) {
                printf("rank %d: %s has gone on by %.2f s in %.2f s\n", rank, names[at], passed, least);
                MPI_Abort(MPI_COMM_WORLD, 1);
            }
            last[at] = now[at];
        }
        if (rank == 0) fprintf(stderr, "step %d\n", step);
    }
    MPI_Finalize();
}
