/* Takes steps until SIGTERM, and then needs 100 s for its last checkpoint. */
#include "case.h"

static volatile sig_atomic_t told;
static void note(int number) { told = number; }

int main(void) {
    begin();
    signal(SIGTERM, note);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("running");
    for (int stop = 0; !stop; usleep(20000)) {
        stop = told;
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    for (int second = 0; second < 100; second++) sleep(1);
    return end(1, "");
}
