/* The last ranks, as many as the argument says, die in step 1. The others then wait for the file `go`, and have an error
 * that is not about all of those: for an absent file if one has died, and for a receive from the last if two have. */
#include <causeway.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size, pending, new_size, new_ranks[4], deaths = atoi(argv[1]), errors = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    causeway_pending(&pending, &new_size, new_ranks);
    if (rank == 0) puts("ready"), fflush(stdout);
    while (access(rank >= 4 - deaths ? "die" : "go", F_OK)) usleep(10000);
    if (rank >= 4 - deaths) raise(SIGKILL);
    if (deaths == 2) MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    else MPI_File_delete("absent", MPI_INFO_NULL);
    while (causeway_pending(&pending, &new_size, new_ranks) && errors < 9) errors++;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (rank == 0) printf("errors %d, size %d\n", errors, size);
    return MPI_Finalize();
}
