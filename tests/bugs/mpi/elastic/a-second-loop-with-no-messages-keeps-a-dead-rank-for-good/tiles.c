#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size;
    char name[32];
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout);
    for (int step = 0; step < atoi(argv[1]); step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
    }
    for (int step = 0; step < 40; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        for (int tile = rank; tile < 6; tile += size) {
            sprintf(name, "tile.%d.%d", step, tile);
            fclose(fopen(name, "w"));
        }
        usleep(50000);
        if (step == 5 && rank == 2) raise(SIGKILL);
    }
    MPI_Finalize();
}
