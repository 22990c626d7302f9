/* Rank 1 reads a value while rank 0 overwrites it, and reads it once more after a barrier. */
#include "case.h"

int main(void) {
    char value[4] = "";
    begin();
    int file = open("value", rank ? O_RDONLY : O_WRONLY);
    if (rank) pread(file, value, 3, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    /* After a second the reader's node doubts what it knows, and asks for a lease. */
    if (rank) usleep(1200000), pread(file, value, 3, 0);
    else pwrite(file, "new", 3, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) pread(file, value, 3, 0), printf("read %s\n", value);
    MPI_Finalize();
}
