/* Logs 60 steps, each with two timers in whole milliseconds, to standard output and to the file `log`.
   It waits for the files `go` and `end` on the way. */
#include "case.h"
#include <sys/random.h>

static double work(void) {
    unsigned char jitter;
    double began = MPI_Wtime();
    getrandom(&jitter, 1, 0);
    usleep(10000 + 12 * jitter);
    return (MPI_Wtime() - began) * 1e3;
}

int main(void) {
    begin();
    FILE *log = rank == 0 ? fopen("log", "w") : NULL;
    for (int step = 0; step < 60; step++) {
        char text[200];
        sprintf(text, "step %d\n  dynamics %.0f ms\n  physics %.0f ms\n", step, work(), work());
        MPI_Barrier(MPI_COMM_WORLD);
        if (log) fputs(text, stdout), fputs(text, log);
        while ((step == 10 && access("go", F_OK)) || (step == 40 && access("end", F_OK))) usleep(10000);
    }
    return MPI_Finalize();
}
