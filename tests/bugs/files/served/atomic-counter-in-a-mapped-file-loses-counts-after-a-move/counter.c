/* The ranks of a node draw tickets from a counter in a file that they all map. */
#include "case.h"
#include <stdatomic.h>
#include <sys/mman.h>

enum { TICKETS = 200 };

int main(void) {
    begin();
    ready();
    int file = open("counter", O_RDWR | O_CREAT, 0644);
    ftruncate(file, 4096);
    atomic_long *counter = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int ticket = 0; ticket < TICKETS; ticket++) {
        atomic_fetch_add(counter, 1);
        usleep(5000);
    }
    msync(counter, 4096, MS_SYNC);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("counted %ld of %d\n", *counter, size * TICKETS);
    return end(*counter == size * TICKETS, "counts were lost");
}
