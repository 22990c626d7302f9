#include "case.h"

static int status;

static void save(void) {
    if (status > 128) raise(status - 128);
    if (status) MPI_Abort(MPI_COMM_WORLD, status);
}

int main(int argc, char **argv) {
    begin();
    status = atoi(argv[1]);
    if (rank == 1) atexit(save);
    for (int step = 0; size == 2 || access("stop", F_OK); step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 2) puts("ready");
        usleep(50000);
    }
    MPI_Finalize();
}
