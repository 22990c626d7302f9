/* Rank 0 sends each worker a task at the end of each step. A worker keeps a receive posted, and waits for it in the next step. */
#include "case.h"

static int sent, back;

static void heard(MPI_Comm *communicator, int *code, ...) {
    int class;
    MPI_Error_class(*code, &class);
    if (class == 110 || class == 111) printf("back %d\n", ++back);
}

int main(int count, char **arguments) {
    int posts_ahead = atoi(arguments[1]), task, known = 0, stop = 0;
    MPI_Request next = MPI_REQUEST_NULL;
    MPI_Errhandler handler;
    begin();
    MPI_Comm_create_errhandler(heard, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    for (int step = 0;; step++, usleep(10000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != known) printf("size %d\n", known = size);
        if (rank && step) {
            if (posts_ahead) MPI_Wait(&next, MPI_STATUS_IGNORE);
            else MPI_Recv(&task, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            printf("got %d\n", task);
        }
        stop = rank == 0 && access("end", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (stop) break;
        if (rank && posts_ahead) MPI_Irecv(&task, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &next);
        for (int worker = 1; rank == 0 && worker < size; worker++) sent++, MPI_Send(&sent, 1, MPI_INT, worker, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("sent %d\n", sent);
    MPI_Finalize();
}
