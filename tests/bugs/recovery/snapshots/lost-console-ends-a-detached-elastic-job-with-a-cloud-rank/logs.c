/* Each rank adds a line to a log of its own in every step, until `finish` exists. It goes on without ranks that die. */
#include "case.h"

int main(void) {
    char name[32];
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    snprintf(name, sizeof name, "log.%d.XXXXXX", rank);
    int log = mkostemp(name, O_APPEND);
    for (int step = 0, stop = 0, known = 0; !stop; step++, known = size, usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (dprintf(log, "%d\n", step) < 0) perror(name), MPI_Abort(MPI_COMM_WORLD, 9);
        if (rank == 0 && size != known) printf("world of %d\n", size);
        stop = rank == 0 && !access("finish", F_OK);
        if (MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD)) stop = 0;
    }
    return end(1, "");
}
