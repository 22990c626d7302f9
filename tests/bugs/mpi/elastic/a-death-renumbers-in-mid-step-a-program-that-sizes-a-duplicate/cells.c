#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int count_my_cells(MPI_Comm given) {
    MPI_Comm own;
    int rank, size, cells = 0;
    if (MPI_Comm_dup(given, &own)) MPI_Abort(given, 9);
    MPI_Comm_rank(own, &rank);
    MPI_Comm_size(own, &size);
    for (int cell = rank; cell < 1200; cell += size) cells++;
    MPI_Comm_free(&own);
    return cells;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int step = 0; step < 6; step++) {
        int rank, size, sum;
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        if (atoi(argv[1])) MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 0) puts("ready");
        int cells = count_my_cells(MPI_COMM_WORLD);
        if (rank == 3 && step == 3) sleep(1), raise(SIGKILL);
        int error = MPI_Barrier(MPI_COMM_WORLD);
        error |= MPI_Allreduce(&cells, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) error ? printf("step %d is dropped\n", step) : printf("step %d sum %d\n", step, sum);
        fflush(stdout);
    }
    MPI_Finalize();
}
