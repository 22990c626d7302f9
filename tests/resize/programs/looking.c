/* Looks for a file named "stop" until it is there. */
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    while (access("stop", F_OK) != 0) usleep(1000);
    MPI_Finalize();
    return 0;
}
