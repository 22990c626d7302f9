/* Every rank opens its own program as a file. The job then lasts until its standard input ends. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (close(open(words[0], O_RDONLY)) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        puts("waiting");
        fflush(stdout);
        while (getchar() != EOF) continue;
        puts("done");
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
