/* Rank 0 copies its input to its output a byte at a time, so that a move finds some of it unread and
 * a line unfinished. It also says when it gets SIGUSR1. */
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

static void announce(int signal) {
    (void)signal;
    if (write(2, "signalled\n", 10) != 10) _exit(1);
}

int main(int argc, char **argv) {
    int rank;
    char byte;
    signal(SIGUSR1, announce);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (read(0, &byte, 1) == 1) {
        if (write(1, &byte, 1) != 1) return 1;
        usleep(200);
    }
    MPI_Finalize();
    return 0;
}
