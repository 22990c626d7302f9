/* All map a table and read it once. Ranks 0 and 1 then exchange messages for good, and count them in their names. */
#include <sys/mman.h>
#include <sys/prctl.h>

#include "case.h"

int main(void) {
    begin();
    int file = open("table", O_RDONLY);
    volatile char *table = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0);
    char first = table[0], name[16];
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("ready %d\n", first);
    for (int count = 0; rank < 2; count++, usleep(1000)) {
        MPI_Sendrecv_replace(&first, 1, MPI_CHAR, !rank, 0, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        snprintf(name, sizeof name, "idle-%d", count);
        prctl(PR_SET_NAME, name);
    }
    MPI_Barrier(MPI_COMM_WORLD);
}
