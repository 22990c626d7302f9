/* Rank 1 crashes, and rank 0 says how long it took to learn that. */
#include "case.h"

static void leave(int signal) { _exit(4); }

int main(int count, char **arguments) {
    begin();
    struct sigaction action = {.sa_handler = leave};
    sigfillset(&action.sa_mask);
    sigaction(SIGSEGV, &action, NULL);
    if (!strcmp(arguments[1], "yes")) sigaction(SIGTERM, &action, NULL);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    if (rank == 1) raise(SIGSEGV);
    MPI_Recv(&count, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("knew after %.0f\n", MPI_Wtime() - began);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
