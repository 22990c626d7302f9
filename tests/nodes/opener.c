/* Each rank holds 150 files of its own open until the file `stop` exists. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank;
    char name[32];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int at = 0; at < 150; at++) {
        snprintf(name, sizeof name, "file-%d-%d", rank, at);
        if (open(name, O_WRONLY | O_CREAT, 0666) < 0) return 1;
    }
    puts("ready"), fflush(stdout);
    while (access("stop", F_OK)) usleep(10000);
    return MPI_Finalize();
}
