/* Each step is a short sleep and a sum. Rank 0 also syncs the file `settings`, which takes a round trip from a cloud, and ends the job once `end` exists. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **arguments) {
    int rank;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0, stop = 0; !stop; step++) {
        usleep(20000);
        if (rank == 0) {
            FILE *settings = fopen("settings", "r");
            if (!settings || fsync(fileno(settings)) || fclose(settings)) MPI_Abort(MPI_COMM_WORLD, 77);
            if (step % 10 == 0) {
                printf("step %d\n", step);
                fflush(stdout);
                stop = access("end", F_OK) == 0;
            }
        }
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
