#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout);
    while (access("stop", F_OK)) usleep(100000);
    MPI_Finalize();
}
