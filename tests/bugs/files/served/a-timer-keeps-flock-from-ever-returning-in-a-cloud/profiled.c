/* The ranks take turns at a lock while a timer ticks at 100 Hz. Its handler has no SA_RESTART, as Python's have not, so they try again at EINTR. */
#include "case.h"
#include <errno.h>
#include <sys/file.h>
#include <sys/time.h>

static void tick(int signal) {}

int main(int count, char **arguments) {
    begin();
    int file = open("lock", O_RDWR | O_CREAT, 0666), is_right = 1;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    if (count == 1) setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    puts("started");
    for (int turn = 0; turn < 20; turn++) {
        while (flock(file, LOCK_EX)) is_right &= errno == EINTR;
        printf("rank %d has turn %d\n", rank, turn);
        is_right &= !flock(file, LOCK_UN);
    }
    return end(is_right, "a call failed");
}
