/* Sets up until the file `go` is there, and for 3 s more. Meanwhile it may `ignore` or `handle` SIGUSR1. Then it saves at each. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t is_asked;
static void ask(int number) { is_asked = 1; }

int main(int argc, char **argv) {
    int rank;
    signal(SIGUSR1, !strcmp(argv[1], "ignore") ? SIG_IGN : !strcmp(argv[1], "handle") ? ask : SIG_DFL);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setlinebuf(stdout);
    if (rank == 0) puts("setting up");
    for (int left = 30; left; left -= !access("go", F_OK)) usleep(100000);
    signal(SIGUSR1, ask);
    for (int step = 0; step < 60; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && step == 0) puts("running");
        if (rank == 0 && is_asked) is_asked = 0, fclose(fopen("checkpoint", "w")), puts("saved");
        usleep(100000);
    }
    MPI_Finalize();
}
