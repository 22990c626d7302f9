/* Logs 60 steps, each with a timer's line. It waits for the files `go` and `end` on the way. */
#include "case.h"

int main(void) {
    begin();
    for (int step = 0; step < 60; step++) {
        double began = MPI_Wtime();
        usleep(10000);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("step %d\n  time per step (us): %.0f\n", step, (MPI_Wtime() - began) * 1e6);
        while ((step == 10 && access("go", F_OK)) || (step == 40 && access("end", F_OK))) usleep(10000);
    }
    return MPI_Finalize();
}
