#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void write_field(int dies) {
    int size;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (dies) sleep(1), raise(SIGKILL);
    MPI_Barrier(MPI_COMM_WORLD);
}

/* Each step begins by adding up the cells of the last. A joiner has none. */
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int step = 1, cells = 0; step < 24; step++) {
        int rank, size, sum;
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        int error = MPI_Allreduce(&cells, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        MPI_Bcast(&step, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 0 && step > 1) error ? printf("step %d is dropped\n", step - 1) : printf("step %d sum %d\n", step - 1, sum);
        cells = 0;
        for (int cell = rank; cell < 1200; cell += size) cells++;
        for (int field = 0; step == 10 && field < 30; field++) write_field(rank == 3 && field == 15);
        if (rank == 0 && step == 10) puts("ready");
        fflush(stdout);
        while (step == 10 && access("go", F_OK)) usleep(20000);
        usleep(100000);
    }
    MPI_Finalize();
}
