#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char *name) {
    while (access(name, F_OK)) usleep(50000);
}

int main(int argc, char **argv) {
    char trapped[32];
    sprintf(trapped, "trapped.%d", getpid());
    await(trapped);
    MPI_Init(&argc, &argv);
    MPI_Barrier(MPI_COMM_WORLD);
    puts("ready"), fflush(stdout);
    await("stop");
    MPI_Finalize();
}
