/* Every rank exchanges a message with every other in each step. Rank 0 prints each step's seconds. */
#include "case.h"

int main(int count, char **arguments) {
    int bytes = count > 1 ? atoi(arguments[1]) : 8;
    begin();
    char *out = calloc(1, bytes), *in = calloc(size, bytes);
    for (;; usleep(20000)) {
        MPI_Request requests[2 * size];
        double began = MPI_Wtime();
        for (int peer = 0; peer < size; peer++) {
            MPI_Irecv(in + peer * bytes, bytes, MPI_BYTE, peer, 0, MPI_COMM_WORLD, requests + peer);
            MPI_Isend(out, bytes, MPI_BYTE, peer, 0, MPI_COMM_WORLD, requests + size + peer);
        }
        MPI_Waitall(2 * size, requests, MPI_STATUSES_IGNORE);
        if (rank == 0) printf("step %.2f\n", MPI_Wtime() - began);
    }
}
