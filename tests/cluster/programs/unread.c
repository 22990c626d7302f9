/* Rank 0 sends three messages to the last rank, which receives only the first and is then told to leave.
 * The second send completed long before, and the third is still open. So is one from rank 1, which
 * leaves as well. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int errors;

static void on_error(MPI_Comm *communicator, int *code, ...) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    (void)communicator;
    MPI_Error_string(*code, text, &length);
    printf("error %d: %s\n", ++errors, text);
}

int main(int count, char **words) {
    int rank, first_size, size, value = 0;
    MPI_Errhandler handler;
    MPI_Request open;
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Init(&count, &words);
    MPI_Comm_create_errhandler(on_error, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &first_size);
    int leaver = first_size - 1;
    if (rank == leaver) MPI_Recv(&value, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Issend(&value, 1, MPI_INT, leaver, 4, MPI_COMM_WORLD, &open);
    if (rank == 0) {
        MPI_Send(&value, 1, MPI_INT, leaver, 1, MPI_COMM_WORLD);
        MPI_Send(&value, 1, MPI_INT, leaver, 2, MPI_COMM_WORLD);
        MPI_Issend(&value, 1, MPI_INT, leaver, 3, MPI_COMM_WORLD, &open);
        puts("sent");
    }
    do {
        usleep(5000);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
    } while (size == first_size);
    if (rank == 0) {
        printf("the open send %s\n", MPI_Wait(&open, MPI_STATUS_IGNORE) ? "failed" : "succeeded");
        while (access("stop", F_OK)) usleep(5000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &value, MPI_STATUS_IGNORE);
        printf("errors in all: %d\n", errors);
    }
    return MPI_Finalize();
}
