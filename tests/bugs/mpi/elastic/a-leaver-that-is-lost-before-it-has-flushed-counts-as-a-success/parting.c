#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void save(void) {
    puts("saving"), fflush(stdout);
    sleep(3);
}

int main(int argc, char **argv) {
    int rank, size = 2;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "results.%d", rank);
    FILE *out = fopen(name, "w");
    if (rank == 1) atexit(save);
    for (int step = 0; size == 2 || access("stop", F_OK); step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        fprintf(out, "%d\n", step);
        if (rank == 0 && step == 5) puts("ready"), fflush(stdout);
        usleep(50000);
    }
    fclose(out);
    MPI_Finalize();
}
