/* After MPI_Finalize rank 1 runs the argument and exits, and rank 0 works on until the file `finish` exists. */
#include "case.h"

int main(int count, char **arguments) {
    begin();
    MPI_Finalize();
    if (rank == 1 && system(arguments[1])) return 9;
    printf("rank %d has finalised\n", rank);
    while (rank == 0 && access("finish", F_OK)) usleep(20000);
    return 0;
}
