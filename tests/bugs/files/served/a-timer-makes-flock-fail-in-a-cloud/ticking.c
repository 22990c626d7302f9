/* Locks and unlocks its own temporary file while a timer ticks, whose handler has no SA_RESTART, as Python's have not. */
#include "case.h"
#include <sys/file.h>
#include <sys/time.h>

static void tick(int signal) {}

int main(void) {
    begin();
    int file = fileno(tmpfile()), is_right = 1;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    for (int turn = 0; turn < 50000 && is_right; turn++) is_right = !flock(file, LOCK_EX | LOCK_NB) && !flock(file, LOCK_UN);
    if (!is_right) perror("flock");
    return end(is_right, "a free lock was refused, or was not dropped");
}
