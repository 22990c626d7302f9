/* Once gates/go exists, it spawns two children, and sums a vector with them by an operation of its own. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { LENGTH = 4096 };

static void add(void *from, void *to, int *count, MPI_Datatype *type) {
    for (int at = 0; at < *count; at++) ((long *)to)[at] += ((long *)from)[at];
}

int main(int count, char **words) {
    static long own[LENGTH], sums[LENGTH];
    MPI_Comm others, all;
    MPI_Op operation;
    MPI_Init(NULL, NULL);
    MPI_Comm_get_parent(&others);
    int is_child = others != MPI_COMM_NULL;
    if (!is_child) {
        fputs("ready\n", stderr);
        while (access("gates/go", F_OK)) usleep(20000);
        MPI_Comm_spawn(words[0], MPI_ARGV_NULL, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others, MPI_ERRCODES_IGNORE);
    }
    MPI_Intercomm_merge(others, is_child, &all);
    fputs("merged\n", stderr);
    for (int at = 0; at < LENGTH; at++) own[at] = at;
    MPI_Op_create(add, 1, &operation);
    MPI_Allreduce(own, sums, LENGTH, MPI_LONG, operation, all);
    for (int at = 0; at < LENGTH; at++)
        if (sums[at] != 4 * at) MPI_Abort(all, 9);
    return MPI_Finalize();
}
