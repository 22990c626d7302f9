/* Ranks 0 and 1 each send the other a number every 20 ms, until the file `stop` exists. Each reports the
 * sends that began after the file `cut` was made, and completed before the file `healing` was. */
#include "promises.h"

int main(int count, char **words) {
    int rank = begin(&count, &words), sent = 0, expected, number;
    if (rank == 0) puts("ready");
    if (rank > 1) return await("stop"), MPI_Finalize();
    for (; !exists("stop"); sent++, usleep(20000)) {
        int is_cut = exists("cut");
        CHECK(MPI_Send(&sent, 1, MPI_INT, 1 - rank, 0, WORLD) == MPI_SUCCESS);
        if (is_cut && !exists("healing")) printf("rank %d sent across the cut\n", rank);
    }
    MPI_Sendrecv(&sent, 1, MPI_INT, 1 - rank, 1, &expected, 1, MPI_INT, 1 - rank, 1, WORLD, MPI_STATUS_IGNORE);
    for (int at = 0; at < expected; at++) {
        MPI_Recv(&number, 1, MPI_INT, 1 - rank, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(number == at);
    }
    return MPI_Finalize();
}
