/* A spin-up loop and then a main loop. Each step of either begins with a barrier, and asks for the size. */
#include "case.h"

static void ask(void) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
}

int main(int count, char **arguments) {
    int spin_up = atoi(arguments[1]), stop = 0, one = 1, sum;
    begin();
    for (int step = 0; step < spin_up; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        ask();
    }
    for (int step = 0; !stop; step++, usleep(2000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        ask();
        MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (sum != size) puts("bad sum");
        if (rank == 0 && step == 150) puts("running");
        stop = rank == 0 && access("end", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("size %d\n", size);
    MPI_Finalize();
}
