#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "disk/lines.%d", rank);
    FILE *out = fopen(name, "w");
    for (int step = 0;; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (size == 1) break;
        if (fprintf(out, "%d\n", step) < 0) MPI_Abort(MPI_COMM_WORLD, 5);
        if (rank == 0 && step == 5) puts("ready"), fflush(stdout);
        usleep(50000);
    }
    while (access("stop", F_OK)) usleep(50000);
    if (fclose(out)) MPI_Abort(MPI_COMM_WORLD, 5);
    MPI_Finalize();
}
