/* scraps NAME: every rank keeps a line in /tmp/NAME, where %d is its rank, once the file `write` exists. It ends at the file `finish`. */
#include "case.h"

static void await(const char *flag) {
    for (int stop = 0; !stop; usleep(50000)) {
        stop = rank == 0 && !access(flag, F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
}

int main(int count, char **arguments) {
    char path[256];
    begin();
    if (rank == 0) puts("running");
    await("write");
    snprintf(path, sizeof path, arguments[1], rank);
    FILE *file = fopen(path, "w");
    if (!file || fprintf(file, "rank %d\n", rank) < 0 || fclose(file)) MPI_Abort(MPI_COMM_WORLD, 9);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fputs("written\n", stderr);
    await("finish");
    return end(1, "");
}
