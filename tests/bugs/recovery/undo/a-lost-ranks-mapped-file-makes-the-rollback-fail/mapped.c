/* Each rank keeps a file open, and at each step maps it for a moment to raise a count, as numpy.memmap does. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    int rank, more = 1;
    char name[20], line[20];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    sprintf(name, "count.%d", rank);
    int file = open(name, O_RDWR | O_CREAT, 0644);
    write(file, "0\n", 2);
    for (int step = 0;; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("at %d\n", step), more = !!fgets(line, sizeof line, stdin);
        MPI_Bcast(&more, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (!more) break;
        char *page = mmap(NULL, 2, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        page[0]++;
        munmap(page, 2);
    }
    MPI_Finalize();
}
