#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    MPI_Init(NULL, NULL);
    for (int step = 0;; step++, usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (step == 3) puts("ready"), fflush(stdout);
    }
}
