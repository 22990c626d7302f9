/* Rank 0 spawns children that only wait, and then all step through barriers. */
#include "case.h"

int main(int count, char **arguments) {
    MPI_Comm parent, children;
    begin();
    MPI_Comm_get_parent(&parent);
    while (parent != MPI_COMM_NULL) pause();
    if (rank == 0 && atoi(arguments[1]))
        MPI_Comm_spawn(arguments[0], MPI_ARGV_NULL, atoi(arguments[1]), MPI_INFO_NULL, 0, MPI_COMM_SELF, &children, MPI_ERRCODES_IGNORE);
    for (int known = 0;; usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != known) printf("size %d\n", known = size);
    }
}
