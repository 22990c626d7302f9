/* The first rank prints until its output backs up. A joiner prints a report and gives up. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (rank > 0) {
        for (int line = 0; line < 2000; line++) printf("joiner: line %d of why it cannot go on\n", line);
        dprintf(creat("spoke", 0644), "1\n");
        exit(1);
    }
    dprintf(creat("started", 0644), "1\n");
    while (access("finish", F_OK)) {
        MPI_Barrier(MPI_COMM_WORLD);
        for (int line = 0; line < 1000; line++) printf("%0999d\n", line);
        usleep(20000);
    }
    MPI_Finalize();
}
