/* Rank 1 computes until there is a file `computed`, and the others until it has gone. Then each writes its part. */
#include "case.h"

int main(void) {
    char name[32];
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        puts("computing");
        while (access("computed", F_OK)) usleep(20000);
    } else {
        while (size == 3) {
            MPI_Barrier(MPI_COMM_WORLD);
            MPI_Comm_rank(MPI_COMM_WORLD, &rank);
            MPI_Comm_size(MPI_COMM_WORLD, &size);
        }
    }
    sprintf(name, "part.%d", rank);
    FILE *file = fopen(name, "w");
    fprintf(file, "of %d\n", size), fclose(file);
    MPI_Finalize();
}
