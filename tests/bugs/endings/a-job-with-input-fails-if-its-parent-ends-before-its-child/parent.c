#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Comm family;
    MPI_Init(&argc, &argv);
    MPI_Comm_get_parent(&family);
    int is_child = family != MPI_COMM_NULL;
    if (!is_child) {
        getchar();
        MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &family, MPI_ERRCODES_IGNORE);
    }
    MPI_Comm_disconnect(&family);
    while (is_child && access("stop", F_OK)) usleep(50000);
    MPI_Finalize();
}
