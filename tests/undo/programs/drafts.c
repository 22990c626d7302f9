/* Each rank has two files open from the start. At a line of input it adds to the first and publishes it under
 * another name, and counts in the second through a mapping. It ends at the next line. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static int rank;

static void step(int number) {
    printf("step %d rank %d\n", number, rank);
    fflush(stdout);
    if (rank == 0) getchar();
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(void) {
    char draft[20], year[20], count[20];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(draft, "draft.%d", rank);
    sprintf(year, "year.%d", rank);
    sprintf(count, "count.%d", rank);
    int text = open(draft, O_WRONLY | O_CREAT, 0644), counter = open(count, O_RDWR);
    if (write(text, "winter\n", 7) != 7) return 1;
    step(0);
    if (write(text, "summer\n", 7) != 7 || close(text) || rename(draft, year)) return 2;
    char *digit = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, counter, 0);
    ++*digit;
    if (msync(digit, 1, MS_SYNC) || munmap(digit, 1) || close(counter)) return 3;
    step(1);
    return MPI_Finalize();
}
