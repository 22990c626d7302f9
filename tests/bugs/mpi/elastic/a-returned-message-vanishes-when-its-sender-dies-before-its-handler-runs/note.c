#include "case.h"
#include <causeway.h>

static void hear(MPI_Comm *comm, int *code, ...) { puts("it came back"); }

static void collect(void) {
    int flag, tag, bytes, word;
    MPI_Comm comm;
    causeway_returned(&flag, &comm, &tag, &bytes, &word, sizeof word);
    if (flag) puts("it came back");
}

int main(int argc, char **argv) {
    int collects = !strcmp(argv[1], "collects"), dies = atoi(argv[2]);
    MPI_Comm own;
    MPI_Errhandler handler;
    begin();
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    MPI_Comm_create_errhandler(hear, &handler);
    MPI_Comm_set_errhandler(own, handler);
    if (collects) collect();
    if (rank == 1) MPI_Send(&rank, 1, MPI_INT, 2, 4711, own);
    for (int step = 0; size > 2 - dies; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 2) puts("ready");
        while (size == 2 && access("left", F_OK)) usleep(10000);
        if (size == 2 && rank == 1 && dies) raise(SIGKILL);
        usleep(50000);
    }
    if (collects) collect();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
