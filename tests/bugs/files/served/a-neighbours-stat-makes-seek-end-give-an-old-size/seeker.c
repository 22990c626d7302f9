#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

enum { ROUNDS = 60 };

int main(int argc, char **argv) {
    int rank;
    struct stat status = {0};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int file = open("records", O_RDWR), nowhere = open("/dev/null", O_WRONLY);
    MPI_Barrier(MPI_COMM_WORLD);
    while (rank == 2 && argc > 1 && status.st_size < ROUNDS) fstat(file, &status), usleep(1000);
    for (long size = 1; rank < 2 && size <= ROUNDS; size++) {
        if (rank == 0) write(file, "x", 1), MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
        MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) continue;
        long end = size % 2 ? lseek(file, 0, SEEK_END) : sendfile(nowhere, file, &(off_t){0}, ROUNDS);
        if (end != size) printf("wrong: %s gives %ld, not %ld\n", size % 2 ? "SEEK_END" : "sendfile", end, size);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
