/* An elastic job: each step sends 20 small messages to the next rank. It ends when the file `finish` exists. */
#include "case.h"

int main(void) {
    begin();
    for (int stop = 0, known = 0; !stop;) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != known) printf("size %d\n", known = size);
        MPI_Request requests[40];
        for (int at = 0; at < 20; at++, usleep(20000)) {
            MPI_Isend(NULL, 0, MPI_INT, (rank + 1) % size, 0, MPI_COMM_WORLD, &requests[at]);
            MPI_Irecv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &requests[20 + at]);
        }
        MPI_Waitall(40, requests, MPI_STATUSES_IGNORE);
        stop = rank == 0 && !access("finish", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    return end(1, "");
}
