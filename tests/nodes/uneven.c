/* Ranks in step, until "stop" exists. A step takes 5 ms of processor time, or 8 on the node that the argument names.
   They sleep for the rest of a tenth of a second, so that a few real cores do. */
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "../../include/causeway.h"

static double processor_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    int rank, length, stop = 0, step = 0;
    char node[MPI_MAX_PROCESSOR_NAME];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (; !stop; step++) {
        causeway_node(node, &length);
        double seconds = strcmp(node, argv[1]) ? 0.005 : 0.008, began = processor_seconds();
        /* A move may set the clock back. */
        for (double spent = 0; spent >= 0 && spent < seconds;) spent = processor_seconds() - began;
        usleep(90000);
        stop = rank == 0 && step % 20 == 0 && access("stop", F_OK) == 0;
        if (step % 5 == 0) MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0 && step % 5 == 0) printf("step %d\n", step), fflush(stdout);
    }
    if (rank == 0) printf("uneven: ok steps %d\n", step);
    return MPI_Finalize();
}
