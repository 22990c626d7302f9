/* Steps through barriers until it finds the file `spawn`, and then spawns one child in east. */
#include "case.h"

int main(int count, char **arguments) {
    MPI_Comm other;
    MPI_Info where;
    begin();
    MPI_Comm_get_parent(&other);
    if (other == MPI_COMM_NULL) {
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN); /* It outlives a rank, but no failed spawn. */
        for (int known = 0; access("spawn", F_OK); usleep(20000)) {
            MPI_Barrier(MPI_COMM_WORLD);
            MPI_Comm_size(MPI_COMM_WORLD, &size);
            if (rank == 0 && size != known) printf("size %d\n", known = size);
            if (rank == 1 && !access("die", F_OK)) raise(SIGKILL);
        }
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
        MPI_Info_create(&where);
        MPI_Info_set(where, "domain", "east");
        MPI_Comm_spawn(arguments[0], MPI_ARGV_NULL, 1, where, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
    }
    MPI_Comm_disconnect(&other);
    MPI_Finalize();
}
