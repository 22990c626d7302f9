/* Workers post MPI_Ibarrier on a communicator of their own as a signal, which rank 0 gives when it ends the run. */
#include "case.h"

int main(int count, char **arguments) {
    int posts_early = atoi(arguments[1]), stop = 0;
    double last, longest = 0;
    MPI_Comm control;
    MPI_Request request = MPI_REQUEST_NULL;
    begin();
    MPI_Comm_dup(MPI_COMM_WORLD, &control);
    MPI_Comm_set_errhandler(control, MPI_ERRORS_RETURN);
    if (rank && posts_early) MPI_Ibarrier(control, &request);
    last = MPI_Wtime();
    for (int step = 0; !stop; step++, usleep(10000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 3) puts("running");
        if (MPI_Wtime() - last > longest) longest = MPI_Wtime() - last;
        last = MPI_Wtime();
        stop = rank == 0 && access("end", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (request == MPI_REQUEST_NULL) MPI_Ibarrier(control, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank == 0) printf("longest step %d\n", (int)longest);
    MPI_Finalize();
}
