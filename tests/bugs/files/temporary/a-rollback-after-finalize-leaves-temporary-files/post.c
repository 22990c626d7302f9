/* After MPI_Finalize rank 0 makes a temporary file, and all work on until the file `finish` exists. */
#include "case.h"

int main(void) {
    begin();
    puts("begun");
    while (access("finalise", F_OK)) usleep(20000);
    MPI_Finalize();
    if (rank == 0 && !fopen("/dev/shm/left", "wx")) return 7;
    puts("finalised");
    while (access("finish", F_OK)) usleep(20000);
    return 0;
}
