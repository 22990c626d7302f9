/* Until a file named "stop" appears, each rank writes numbered lines through descriptors that it holds
 * open: to a file of its own, and to the end of one that all share. It reads each of its own back. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void require(int holds, const char *what) {
    if (holds) return;
    perror(what);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
    int rank, stop = 0, step = 0;
    char name[32], line[32], back[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "rank-%d", rank);
    int own = open(name, O_WRONLY | O_CREAT | O_EXCL, 0644), reader = open(name, O_RDONLY);
    int shared = open("all", O_WRONLY | O_CREAT | O_APPEND, 0644);
    require(own >= 0 && reader >= 0 && shared >= 0, "open");
    for (; !stop; step++) {
        int length = sprintf(line, "%d %d\n", rank, step);
        require(write(own, line, length) == length && write(shared, line, length) == length, "write");
        require(read(reader, back, sizeof back) == length && !memcmp(line, back, length), "read back");
        if (rank == 0) {
            printf("step %d\n", step);
            fflush(stdout);
            stop = access("stop", F_OK) == 0;
        }
        usleep(2000);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    require(close(own) == 0 && close(shared) == 0, "close");
    MPI_Finalize();
    return 0;
}
