/* chatter LINES: each rank prints so many, a byte at a time. Then rank 0 makes a file, and awaits the end of its input. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    char text[100];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int line = 0; line < atoi(argv[1]); line++)
        for (int at = 0, length = sprintf(text, "%d %076d\n", rank, line); at < length; at++)
            if (write(STDOUT_FILENO, text + at, 1) != 1) return 1;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fclose(fopen("printed", "w")), getchar();
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
