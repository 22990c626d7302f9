/* Every rank exchanges a number with every other in each step. Rank 0 prints the steps. */
#include "case.h"

int main(void) {
    begin();
    for (int step = 0;; step++, usleep(20000)) {
        int in[size];
        MPI_Request requests[2 * size];
        for (int peer = 0; peer < size; peer++) {
            MPI_Irecv(in + peer, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, requests + peer);
            MPI_Isend(&step, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, requests + size + peer);
        }
        MPI_Waitall(2 * size, requests, MPI_STATUSES_IGNORE);
        if (rank == 0) printf("step %d\n", step);
    }
}
