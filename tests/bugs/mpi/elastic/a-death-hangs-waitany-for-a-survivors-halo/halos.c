#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int await_both(const char *how, MPI_Request *halos) {
    int error = 0, done = 0, which[2];
    while (!error && (halos[0] != MPI_REQUEST_NULL || halos[1] != MPI_REQUEST_NULL)) {
        if (!strcmp(how, "all")) error = MPI_Waitall(2, halos, MPI_STATUSES_IGNORE);
        if (!strcmp(how, "any")) error = MPI_Waitany(2, halos, which, MPI_STATUS_IGNORE);
        if (!strcmp(how, "some")) error = MPI_Waitsome(2, halos, &done, which, MPI_STATUSES_IGNORE);
        if (!strcmp(how, "test")) error = MPI_Testall(2, halos, &done, MPI_STATUSES_IGNORE), usleep(1000);
    }
    return error;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int step = 0; step < 6; step++) {
        static int in[2], out;
        int rank, size, error = 0;
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 0) puts("ready"), fflush(stdout);
        if (rank == 3 && step == 3) raise(SIGKILL);
        for (int field = 0; field < 2 && !error; field++) {
            MPI_Request halos[2], send;
            for (int side = 0; side < 2; side++) {
                int peer = (rank + (side ? 1 : size - 1)) % size, tag = 2 * step + field;
                MPI_Irecv(&in[side], 1, MPI_INT, peer, tag, MPI_COMM_WORLD, &halos[side]);
                if (!MPI_Isend(&out, 1, MPI_INT, peer, tag, MPI_COMM_WORLD, &send)) MPI_Request_free(&send);
            }
            error = await_both(argv[1], halos);
            for (int side = 0; side < 2; side++)
                if (halos[side] != MPI_REQUEST_NULL) MPI_Cancel(&halos[side]), MPI_Wait(&halos[side], MPI_STATUS_IGNORE);
        }
        if (error) printf("rank %d drops step %d\n", rank, step);
    }
    while (MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD)) puts("a halo may not have arrived");
    MPI_Finalize();
}
