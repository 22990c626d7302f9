/* Each rank appends the numbers of 60 steps to a file of its own. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank;
    char name[32];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    sprintf(name, "ledger.%d", rank);
    for (int step = 0; step < 60; step++, usleep(20000)) {
        FILE *file = fopen(name, "a");
        if (!file || fprintf(file, "%d\n", step) < 0 || fclose(file)) MPI_Abort(MPI_COMM_WORLD, 9);
        if (rank == 0) printf("step %d\n", step);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
