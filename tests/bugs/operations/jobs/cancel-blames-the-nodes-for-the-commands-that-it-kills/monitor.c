#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Finalize();
    /* The monitor's input ends with this process. */
    FILE *monitor = popen("cat; echo ready; sleep 1000", "w");
    if (atoi(argv[1])) return 99;
    pclose(monitor);
}
