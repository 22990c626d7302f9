#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    char name[32];
    signal(SIGINT, SIG_DFL);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "/tmp/lines.%d", rank);
    FILE *out = fopen(name, "w");
    puts("ready"), fflush(stdout);
    for (int step = 0; step < 120; step++) {
        fprintf(out, "%d\n", step), fflush(out);
        usleep(100000);
    }
    MPI_Finalize();
}
