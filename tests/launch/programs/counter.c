/* Waits for one SIGUSR1 at each stage, and then for SIGUSR2. It exits with 0 if it has had no more than those. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t count, is_over;
static void note(int number) { number == SIGUSR1 ? count++ : is_over++; }

static void stage(const char *name, int wanted) {
    dprintf(1, "%s\n", name);
    while (count < wanted) usleep(5000);
}

int main(int argc, char **argv) {
    signal(SIGUSR1, note), signal(SIGUSR2, note);
    stage("loaded", 1);
    MPI_Init(&argc, &argv);
    stage("joined", 2);
    MPI_Finalize();
    stage("finalised", 3);
    stage("counted", 3);
    while (!is_over) usleep(5000);
    return count != 3;
}
