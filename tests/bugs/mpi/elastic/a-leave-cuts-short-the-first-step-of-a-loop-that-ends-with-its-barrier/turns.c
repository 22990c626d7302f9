#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

/* The step that the argument names takes 6 s. The size is asked for only at the start and after the last barrier. */
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int slow = atoi(argv[1]);
    for (int step = 1; step <= 12; step++) {
        int rank, size, sum, cells = 0;
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        for (int cell = rank; cell < 1200; cell += size) cells++;
        if (rank == 0 && step == slow) puts("ready"), fflush(stdout);
        for (int field = 0; field < 30; field++) {
            usleep(step == slow ? 200000 : 10000);
            MPI_Barrier(MPI_COMM_WORLD);
        }
        MPI_Allreduce(&cells, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("step %d sum %d\n", step, sum), fflush(stdout);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
