/* A program that blocks a signal and waits for it gets it, whatever threads the library has. */
#include <signal.h>

#include "common.h"

int main(void) {
    start(MPI_THREAD_SINGLE);
    int signals[] = {SIGUSR1, SIGTERM, SIGRTMIN, SIGRTMAX};
    for (unsigned at = 0; at < sizeof signals / sizeof *signals; at++) {
        sigset_t set;
        sigemptyset(&set);
        sigaddset(&set, signals[at]);
        CHECK(sigprocmask(SIG_BLOCK, &set, NULL) == 0 && kill(getpid(), signals[at]) == 0);
        MPI_Barrier(MPI_COMM_WORLD);
        CHECK(sigwaitinfo(&set, NULL) == signals[at]);
    }
    MPI_Finalize();
}
