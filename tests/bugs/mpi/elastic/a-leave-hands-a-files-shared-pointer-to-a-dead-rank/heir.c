#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size, is_ready = 0;
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    for (int step = 0, left = 3; left; step++, left -= size == 2) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (MPI_File_write_shared(file, "a line\n", 7, MPI_CHAR, MPI_STATUS_IGNORE)) printf("a write fails among %d\n", size);
        if (rank == 0 && size == 3 && !is_ready++) puts("ready"), fflush(stdout);
        usleep(50000);
        if (rank == atoi(argv[1]) && step == 2) raise(SIGKILL);
    }
    MPI_File_close(&file);
    MPI_Finalize();
}
