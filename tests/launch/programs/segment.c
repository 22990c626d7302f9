/* A model's segment. Its last rank saves 2 MB after MPI_Finalize, and exits with the status in its argument. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static unsigned state[500000];

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    puts("joined");
    MPI_Finalize();
    puts("finalised");
    if (rank < size - 1) return 0;
    for (size_t at = 0; at < sizeof state / sizeof *state; at++) state[at] = random() ^ random() << 16;
    int file = creat("restart", 0644);
    if (write(file, state, sizeof state) != sizeof state || close(file) != 0) return 2;
    puts("saved");
    return atoi(argv[1]);
}
