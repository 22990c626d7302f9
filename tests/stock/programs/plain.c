/* Prints its place in the world. With an argument, rank 0 first runs that as a command, or with
 * "abort CODE" aborts. With -DTHREAD_BYTES it has that much thread-local data. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifndef THREAD_BYTES
#define THREAD_BYTES 1
#endif
static __thread volatile char own[THREAD_BYTES];

int main(int count, char **words) {
    int rank, size, sum, length;
    char library[MPI_MAX_LIBRARY_VERSION_STRING];
    own[THREAD_BYTES - 1] = 1;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (rank == 0 && count == 3) MPI_Abort(MPI_COMM_WORLD, atoi(words[2]));
    if (rank == 0 && count == 2 && system(words[1]) != 0) MPI_Abort(MPI_COMM_WORLD, 9);
    int one = own[THREAD_BYTES - 1];
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    MPI_Get_library_version(library, &length);
    if (rank == 0) printf("%d of %d on %s\n", sum, size, strstr(library, "Causeway") ? "Causeway" : "MPICH");
    return MPI_Finalize();
}
