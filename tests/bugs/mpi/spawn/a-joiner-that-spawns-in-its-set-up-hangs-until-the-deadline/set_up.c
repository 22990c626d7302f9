/* With the argument 1, each rank runs a helper of its own before its first barrier. */
#include "case.h"

int main(int argc, char **argv) {
    MPI_Comm other;
    begin();
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) return MPI_Comm_disconnect(&other), MPI_Finalize();
    if (atoi(argv[1])) {
        MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
        MPI_Comm_disconnect(&other);
    }
    for (;; usleep(100000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0) puts("step");
    }
}
