/* Joins its job, and waits to be ended. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    MPI_Init(NULL, NULL);
    puts("joined"), fflush(stdout);
    for (;;) pause();
}
