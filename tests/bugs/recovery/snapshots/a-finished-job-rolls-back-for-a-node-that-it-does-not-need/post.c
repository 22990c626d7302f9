/* After MPI_Finalize each rank appends to its part, and rank 2 leaves a temporary file.
 * Rank 0 works on until the file `finish` exists. */
#include "case.h"

int main(void) {
    char name[32];
    begin();
    printf("rank %d has begun\n", rank);
    while (access("finalise", F_OK)) usleep(20000);
    MPI_Finalize();
    sprintf(name, "part.%d", rank);
    fprintf(fopen(name, "a"), "%d", rank);
    if (rank == 2) fclose(fopen("/dev/shm/left", "w"));
    printf("rank %d has finalised\n", rank);
    while (rank == 0 && access("finish", F_OK)) usleep(20000);
    return 0;
}
