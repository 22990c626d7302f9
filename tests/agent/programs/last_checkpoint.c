/* Counts SIGUSR1 and SIGTERM. Once every rank has had the second, each writes its counts to a file. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t counts[NSIG];
static void count(int number) { counts[number]++; }

static void await(int number) {
    for (int all = 0; !all; usleep(10000))
        MPI_Allreduce(&(int){counts[number]}, &all, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
}

int main(void) {
    int rank;
    char name[32];
    signal(SIGUSR1, count), signal(SIGTERM, count);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("ready"), fflush(stdout);
    await(SIGUSR1);
    if (rank == 0) puts("warned"), fflush(stdout);
    await(SIGTERM);
    /* A checkpoint takes time, in which a repeat of a signal would come. */
    for (unsigned left = 3; left; left = sleep(left)) {}
    MPI_Barrier(MPI_COMM_WORLD);
    snprintf(name, sizeof name, "checkpoint-%d", rank);
    FILE *file = fopen(name, "w");
    fprintf(file, "%d %d\n", counts[SIGUSR1], counts[SIGTERM]);
    fclose(file);
    return MPI_Finalize();
}
