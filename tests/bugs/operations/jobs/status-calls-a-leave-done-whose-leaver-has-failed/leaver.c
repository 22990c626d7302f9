/* An elastic loop whose leavers exit with the status that its argument gives. */
#include "case.h"

static int status;
static void leave(void) { _exit(status); }

int main(int count, char **arguments) {
    begin();
    status = atoi(arguments[1]);
    atexit(leave);
    for (int step = 0;; step++, usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 3) puts("running");
    }
}
