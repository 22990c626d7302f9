#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank, steps;

static void warn(MPI_Comm *comm, int *code, ...) { fprintf(stderr, "MPI error %d\n", *code); }

static void save(void) {
    int all;
    MPI_Allreduce(&steps, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    FILE *result = fopen(rank ? "result.1" : "result.0", "w");
    fprintf(result, "%d\n", steps);
    fclose(result);
    MPI_Finalize();
}

int main(int argc, char **argv) {
    MPI_Errhandler handler = MPI_ERRORS_RETURN;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (atoi(argv[1])) MPI_Comm_create_errhandler(warn, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    atexit(save);
    for (int size = 2; size == 2; steps++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && steps == 2) puts("ready"), fflush(stdout);
        usleep(50000);
    }
}
