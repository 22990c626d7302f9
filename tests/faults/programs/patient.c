/* For --send-timeout 2. A synchronous send waits for its receive for longer than that, on a healthy link. */
#include "promises.h"

int main(int count, char **words) {
    int rank = begin(&count, &words);
    MPI_Request request;
    if (rank == 0) {
        MPI_Issend(NULL, 0, MPI_INT, 1, 0, WORLD, &request);
        sleep(3);
        CHECK(MPI_Send(NULL, 0, MPI_INT, 1, 1, WORLD) == MPI_SUCCESS);
        CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    }
    for (int tag = 1; rank == 1 && tag >= 0; tag--) MPI_Recv(NULL, 0, MPI_INT, 0, tag, WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
