/* Counts its signals once a file named `stop` appears. With a pid and a value, it sends such signals instead. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>

/* So that its image takes some time to cross. */
static char ballast[8 << 20];

int main(int count, char **words) {
    sigset_t wanted;
    siginfo_t info;
    if (count > 1) return sigqueue(atoi(words[1]), SIGRTMIN, (union sigval){atoi(words[2])}) || kill(atoi(words[1]), SIGRTMIN);
    sigemptyset(&wanted), sigaddset(&wanted, SIGRTMIN), sigaddset(&wanted, SIGUSR2);
    sigprocmask(SIG_BLOCK, &wanted, NULL);
    MPI_Init(&count, &words);
    if (getrandom(ballast, sizeof ballast, 0) != sizeof ballast) return 1;
    printf("pids %d %d %d\n", getpid(), getppid(), getsid(0));
    fflush(stdout);
    while (access("stop", F_OK)) usleep(10000);
    printf("signals");
    for (int taken = 0; sigtimedwait(&wanted, &info, &(struct timespec){taken < 4 ? 60 : 0}) > 0; taken++)
        if (info.si_code == SI_QUEUE) printf(" %d", info.si_value.sival_int);
        else printf(info.si_signo == SIGRTMIN ? " kill" : " node's");
    puts(" ok");
    return MPI_Finalize();
}
