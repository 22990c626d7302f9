/* Works until gates/go exists. At SIGTERM it gives up, and exits with 0 from its handler. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void leave(int number) {
    MPI_Finalize();
    exit(0);
}

int main(void) {
    MPI_Init(NULL, NULL);
    signal(SIGTERM, leave);
    fputs("ready\n", stderr);
    while (access("gates/go", F_OK)) usleep(20000);
    puts("finished");
    return MPI_Finalize();
}
