/* Takes a step every 20 ms until the file `finish` exists, and then prints "ok". */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("running");
    for (int stop = 0; !stop; usleep(20000)) {
        stop = rank == 0 && !access("finish", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) puts("ok");
    MPI_Finalize();
}
