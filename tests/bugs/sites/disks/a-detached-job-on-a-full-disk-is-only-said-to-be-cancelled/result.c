/* Waits for the file named by its argument, finalises, and prints 2,000 lines of results. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (count > 1 && access(words[1], F_OK)) usleep(20000);
    MPI_Finalize();
    for (int line = 0; rank == 0 && line < 2000; line++) printf("result %d\n", line);
}
