/* After MPI_Finalize the other ranks exit, and rank 0 works on until the file `finish` exists. */
#include "case.h"

int main(void) {
    begin();
    MPI_Finalize();
    printf("rank %d has finalised\n", rank);
    while (rank == 0 && access("finish", F_OK)) usleep(20000);
    return 0;
}
