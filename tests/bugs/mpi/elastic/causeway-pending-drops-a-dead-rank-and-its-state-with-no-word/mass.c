#include <causeway.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, mine = 300, mass, pending, new_size, new_ranks[4];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) puts("ready"), fflush(stdout);
    for (int step = 0; step < 6; step++) {
        /* The test asks for no resize, so either of these would be word of the death. */
        if (causeway_pending(&pending, &new_size, new_ranks) || pending) MPI_Abort(MPI_COMM_WORLD, 9);
        MPI_Allreduce(&mine, &mass, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("step %d mass %d\n", step, mass), fflush(stdout);
        usleep(300000);
        if (rank == 3 && step == 2 && atoi(argv[1])) raise(SIGKILL);
    }
    MPI_Finalize();
}
