/* At the first gate it spawns a child, which saves its result after MPI_Finalize and the second gate. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char *gate) {
    while (access(gate, F_OK)) usleep(20000);
}

int main(int count, char **words) {
    MPI_Comm other;
    MPI_Init(&count, &words);
    MPI_Comm_get_parent(&other);
    int is_child = other != MPI_COMM_NULL;
    if (!is_child) {
        fprintf(stderr, "ready\n");
        await("gates/spawn");
        MPI_Comm_spawn(words[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
    }
    MPI_Comm_disconnect(&other);
    if (!is_child) await("gates/end");
    MPI_Finalize();
    if (!is_child) return 0;
    fprintf(stderr, "saving as %d\n", getpid());
    await("gates/end");
    fputs("saved\n", fopen("result", "a"));
}
