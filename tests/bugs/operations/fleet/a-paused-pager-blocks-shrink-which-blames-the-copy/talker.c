/* Prints 1 MB a second, for good. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    MPI_Init(NULL, NULL);
    for (long step = 0;; step++, usleep(1000)) printf("step %0999ld\n", step);
}
