/* The smallest job. It waits, so that it can be moved, and then adds up its ranks. */
#include "case.h"

int main(void) {
    begin();
    ready();
    int sum;
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return end(sum == size * (size - 1) / 2, "failed");
}
