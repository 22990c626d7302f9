/* Rank 1 sends rank 2 a small message, which rank 2 never receives. All loop on the world's barrier until `stop` exists. */
#include "case.h"

static void say(MPI_Comm *comm, int *code, ...) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    MPI_Error_string(*code, text, &length);
    printf("handler: %s\n", text);
}

int main(void) {
    MPI_Errhandler handler;
    double result = 42;
    begin();
    MPI_Comm_create_errhandler(say, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    if (rank == 1 && MPI_Send(&result, 1, MPI_DOUBLE, 2, 7, MPI_COMM_WORLD) == MPI_SUCCESS) puts("sent");
    for (int stop = 0, last = 0; !stop; usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != last) printf("size %d\n", last = size);
        stop = rank == 0 && !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
