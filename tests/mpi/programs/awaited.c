/* In its first step rank 0 spawns a helper, and waits for a file that this makes after MPI_Finalize.
 * The helper finalises once the file `dismiss` exists. */
#include "../../../examples/common.h"

int main(int count, char **words) {
    MPI_Comm other;
    MPI_Init(&count, &words);
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) {
        MPI_Comm_disconnect(&other);
        while (access("dismiss", F_OK)) pause_for(0.01);
        MPI_Finalize();
        return fclose(fopen("done", "w"));
    }
    for (int step = 0, stop = 0, rank, size; !stop; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 0) {
            MPI_Comm_spawn(words[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
            MPI_Comm_disconnect(&other);
            puts("waiting"), fflush(stdout);
            while (access("done", F_OK)) pause_for(0.01);
        }
        pause_for(0.01);
        stop = !access("stop", F_OK);
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
