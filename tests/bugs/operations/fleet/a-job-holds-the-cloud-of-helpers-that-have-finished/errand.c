/* Rank 0 spawns a helper in east, which runs until the file `dismiss` exists. The job runs until `stop` does. */
#include "case.h"

int main(int argc, char **argv) {
    MPI_Comm other;
    MPI_Info where;
    begin();
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) return MPI_Comm_disconnect(&other), MPI_Finalize();
    MPI_Info_create(&where);
    MPI_Info_set(where, "domain", "east");
    if (rank == 0) {
        MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, where, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
        puts("spawned");
        while (access("dismiss", F_OK)) usleep(10000);
        MPI_Comm_disconnect(&other);
        while (access("stop", F_OK)) usleep(10000);
    }
    return end(1, "");
}
