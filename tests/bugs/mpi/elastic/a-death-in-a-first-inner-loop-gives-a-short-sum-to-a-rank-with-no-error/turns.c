#include "case.h"

static int pass_field(int dies) {
    int error = 0;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (dies) sleep(1), raise(SIGKILL);
    if (rank == 3) error = MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    if (rank == 2 && size == 4) error = MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return error | MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int step = 1; step < 24; step++) {
        int sum, cells = 0, error = 0;
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 1) puts("ready");
        for (int cell = rank; cell < 1200; cell += size) cells++;
        for (int field = 0; step % 10 == 0 && field < 30; field++)
            error |= pass_field(rank == 3 && step == atoi(argv[1]) && field == 15);
        error |= MPI_Allreduce(&cells, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) error ? printf("step %d is dropped\n", step) : printf("step %d sum %d\n", step, sum);
    }
    MPI_Finalize();
}
