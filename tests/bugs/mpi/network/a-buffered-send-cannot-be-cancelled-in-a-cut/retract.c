/* usage: retract buffered|standard. Once `cut` exists, rank 0 starts a send to rank 1, cancels it and waits. */
#include "case.h"

int main(int argc, char **argv) {
    static char room[1024];
    MPI_Request request;
    MPI_Status status;
    int value = 7, cancelled;
    begin();
    MPI_Buffer_attach(room, sizeof room);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        puts("ready");
        while (access("cut", F_OK)) usleep(10000);
        (strcmp(argv[1], "buffered") ? MPI_Isend : MPI_Ibsend)(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
        MPI_Cancel(&request);
        MPI_Wait(&request, &status);
        MPI_Test_cancelled(&status, &cancelled);
        printf("cancelled %d\n", cancelled);
    }
    return MPI_Finalize();
}
