#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void check(int code) {
    if (code) puts("an error"), fflush(stdout);
}

int main(int argc, char **argv) {
    int rank, size, word = 0;
    MPI_Comm own;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    MPI_Comm_set_errhandler(own, MPI_ERRORS_RETURN);
    for (int step = 0, since = 0; since < 80; step++, since += size < 3) {
        check(MPI_Barrier(MPI_COMM_WORLD));
        check(MPI_Comm_rank(MPI_COMM_WORLD, &rank));
        check(MPI_Comm_size(MPI_COMM_WORLD, &size));
        if (rank == 1 && step == 0) {
            check(MPI_Isend(&word, 1, MPI_INT, 2, 4711, own, &request));
            check(MPI_Wait(&request, MPI_STATUS_IGNORE));
        }
        if (rank < 2 && since < 20) check(MPI_Sendrecv_replace(&word, 1, MPI_INT, !rank, 0, !rank, 0, own, MPI_STATUS_IGNORE));
        if (rank == 0 && step == 2) puts("ready"), fflush(stdout);
        if (rank == 1 && since == 60 && atoi(argv[1])) raise(SIGKILL);
        usleep(50000);
    }
    MPI_Finalize();
}
