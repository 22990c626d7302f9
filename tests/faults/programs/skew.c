/* Preloaded, this moves a process's wall clock by SKEW_SECONDS. Namespaces cannot. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long skew_seconds;

__attribute__((constructor)) static void read_skew(void) {
    const char *text = getenv("SKEW_SECONDS");
    skew_seconds = text ? atol(text) : 0;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (!result && clock == CLOCK_REALTIME) time->tv_sec += skew_seconds;
    return result;
}
