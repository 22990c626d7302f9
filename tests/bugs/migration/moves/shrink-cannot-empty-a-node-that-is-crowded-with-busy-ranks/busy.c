/* Ranks that only compute, with a barrier now and then. */
#include "case.h"

int main(void) {
    begin();
    for (;;) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) puts("step");
        for (volatile long turn = 0; turn < 200000000; turn++) {}
    }
}
