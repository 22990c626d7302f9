#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Comm other;
    MPI_Init(&argc, &argv);
    MPI_Comm_get_parent(&other);
    int is_child = other != MPI_COMM_NULL;
    if (!is_child) MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
    MPI_Comm_disconnect(&other);
    for (int left = 40; !is_child && left; left -= !access("result", F_OK)) MPI_Barrier(MPI_COMM_WORLD), usleep(100000);
    MPI_Finalize();
    if (!is_child) return 0;
    FILE *out = fopen("result", "w");
    fputs("first half\n", out), fflush(out);
    raise(SIGKILL);
    fputs("second half\n", out);
    return fclose(out);
}
