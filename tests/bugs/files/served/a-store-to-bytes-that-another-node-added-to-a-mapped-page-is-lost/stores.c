/* Rank 0 makes a file a byte longer, within the page that rank 1 has mapped, and rank 1 stores to that byte.
   Its neighbour, rank 2, sends to home meanwhile, for which their node's pages are written back. */
#include <sys/mman.h>

#include "case.h"

int main(void) {
    enum { ROUNDS = 12 };
    begin();
    int file = open("grown", O_RDWR | O_CREAT, 0644);
    if (rank == 0) write(file, "-", 1);
    MPI_Barrier(MPI_COMM_WORLD);
    volatile char *bytes = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int round = 1; round <= ROUNDS; round++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) write(file, "-", 1);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) bytes[round] = 'x';
        MPI_Barrier(MPI_COMM_WORLD);
        if (bytes[round] != 'x') printf("wrong: rank %d lacks store %d\n", rank, round);
    }
    MPI_Finalize();
}
