/* Rank 0 spawns one helper after another, in the domain that it is given if any, until the file `stop` exists. */
#include "case.h"

int main(int argc, char **argv) {
    MPI_Comm other;
    MPI_Info where;
    begin();
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) return MPI_Comm_disconnect(&other), MPI_Finalize();
    MPI_Info_create(&where);
    if (argc > 1) MPI_Info_set(where, "domain", argv[1]);
    while (rank == 0 && access("stop", F_OK)) {
        MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, where, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
        MPI_Comm_disconnect(&other);
        puts("spawned");
        usleep(500000);
        while (access("hold", F_OK) == 0) usleep(10000);
    }
    return end(1, "");
}
