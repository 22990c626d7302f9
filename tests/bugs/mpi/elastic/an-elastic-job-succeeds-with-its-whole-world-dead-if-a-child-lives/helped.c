#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Comm other;
    MPI_Init(&argc, &argv);
    MPI_Comm_get_parent(&other);
    int is_helper = other != MPI_COMM_NULL;
    if (!is_helper && atoi(argv[1])) MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
    if (other != MPI_COMM_NULL) MPI_Comm_disconnect(&other);
    if (!is_helper) puts("computing"), fflush(stdout), sleep(1), raise(SIGKILL);
    sleep(6);
    MPI_Finalize();
}
