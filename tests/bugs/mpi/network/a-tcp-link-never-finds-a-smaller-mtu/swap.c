/* Two ranks swap 8,000 bytes in each step. */
#include "case.h"

int main(void) {
    static char data[8000];
    begin();
    for (int step = 0;; step++, usleep(20000)) {
        MPI_Sendrecv_replace(data, sizeof data, MPI_CHAR, !rank, 0, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) printf("step %d\n", step);
    }
}
