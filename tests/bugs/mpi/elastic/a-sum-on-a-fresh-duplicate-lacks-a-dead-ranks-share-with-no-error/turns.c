#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void write_field(int dies) {
    int size;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (dies) sleep(1), raise(SIGKILL);
    MPI_Barrier(MPI_COMM_WORLD);
}

/* As a library does that keeps its messages apart from the program's. */
static int add_apart(int own, int *sum) {
    MPI_Comm apart;
    int error = MPI_Comm_dup(MPI_COMM_WORLD, &apart);
    if (error) return error;
    error = MPI_Allreduce(&own, sum, 1, MPI_INT, MPI_SUM, apart);
    return error | MPI_Comm_free(&apart);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int step = 1; step < 14; step++) {
        int rank, size, sum, cells = 0;
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 1) puts("ready");
        for (int cell = rank; cell < 1200; cell += size) cells++;
        for (int field = 0; step == 10 && field < 30; field++) write_field(rank == 3 && field == 15);
        int error = strcmp(argv[1], "world") ? add_apart(cells, &sum) : MPI_Allreduce(&cells, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) error ? printf("step %d is dropped\n", step) : printf("step %d sum %d\n", step, sum);
        fflush(stdout);
    }
    MPI_Finalize();
}
