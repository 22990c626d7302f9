/* Ranks in step, until "stop" exists. From 20 s on, a step takes six times as long on the node that
   the argument names. They sleep in place of computing, so other load on the machine does not matter. */
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../../include/causeway.h"

int main(int argc, char **argv) {
    int rank, length, stop = 0, step = 0;
    char node[MPI_MAX_PROCESSOR_NAME];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (double began = MPI_Wtime(); !stop; step++) {
        causeway_node(node, &length);
        usleep(MPI_Wtime() - began > 20 && !strcmp(node, argv[1]) ? 600000 : 100000);
        stop = rank == 0 && access("stop", F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0) printf("step %d\n", step), fflush(stdout);
    }
    if (rank == 0) printf("laggard: ok steps %d\n", step);
    return MPI_Finalize();
}
