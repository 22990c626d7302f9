/* After MPI_Finalize rank 1 makes a temporary directory and exits. Rank 0 works on until the file `finish` exists. */
#include "case.h"
#include <sys/stat.h>

int main(void) {
    begin();
    printf("rank %d has begun\n", rank);
    while (access("finalise", F_OK)) usleep(20000);
    MPI_Finalize();
    if (rank == 1 && mkdir("/dev/shm/work", 0755)) return perror("mkdir"), 9;
    printf("rank %d has finalised\n", rank);
    while (rank == 0 && access("finish", F_OK)) usleep(20000);
    return 0;
}
