/* Each rank logs 60 steps in a form of its own. It waits for the files `go` and `end` on the way. */
#include "case.h"
#include <time.h>

int main(void) {
    begin();
    double start = MPI_Wtime();
    for (int step = 0; step < 60; step++) {
        char clock[16];
        double began = MPI_Wtime();
        usleep(10000);
        double half = MPI_Wtime();
        usleep(10000);
        MPI_Barrier(MPI_COMM_WORLD);
        strftime(clock, sizeof clock, "%T", gmtime(&(time_t){time(NULL)}));
        if (rank == 0) printf("step %d\n  pressure solve %.9f s\n  pressure solve %.9f s\n", step, half - start, MPI_Wtime() - start);
        if (rank == 1) printf("%s Timing for main: time 2000-01-24_12:%02d:00 on domain 1\n", clock, step);
        if (rank == 2) printf("%s Step %d min 271.3 max 303.5\n", clock, step);
        if (rank == 3) printf("%.0f INFO cycle %d\n", (began - start) * 1e3, step);
        while ((step == 10 && access("go", F_OK)) || (step == 40 && access("end", F_OK))) usleep(10000);
    }
    return MPI_Finalize();
}
