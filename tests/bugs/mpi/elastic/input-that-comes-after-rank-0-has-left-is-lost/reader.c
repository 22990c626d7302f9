#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size, lines = 0;
    char line[64];
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int step = 0, is_due = 0; !is_due; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 2) printf("ready %d\n", getpid()), fflush(stdout);
        is_due = !access("go", F_OK);
        MPI_Bcast(&is_due, 1, MPI_INT, 0, MPI_COMM_WORLD);
        usleep(50000);
    }
    while (rank == 0 && fgets(line, sizeof line, stdin)) lines++;
    if (rank == 0) printf("read %d lines\n", lines);
    sleep(2);
    MPI_Finalize();
}
