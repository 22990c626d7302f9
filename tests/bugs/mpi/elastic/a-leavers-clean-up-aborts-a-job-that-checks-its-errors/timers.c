#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void give_up(MPI_Comm *comm, int *code, ...) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    MPI_Error_string(*code, text, &length);
    fprintf(stderr, "MPI error: %s\n", text);
    MPI_Abort(MPI_COMM_WORLD, 7);
}

static int sum_timers(MPI_Comm self, int key, void *value, void *state) {
    double seconds = 1;
    return MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    int key, rank, size;
    MPI_Errhandler handler;
    MPI_Init(&argc, &argv);
    MPI_Comm_create_errhandler(give_up, &handler);
    if (atoi(argv[1])) MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, sum_timers, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
    for (int step = 0, left = 40; left; step++, left -= size < 3) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 2) puts("ready"), fflush(stdout);
        usleep(50000);
    }
    MPI_Finalize();
    if (rank == 0) puts("finished");
}
