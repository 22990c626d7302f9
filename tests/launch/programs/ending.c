/* Ends as its argument says: "abort", "skip" (no MPI_Finalize), "status" (3 after it), or "well". */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char **argv) {
    int rank, size, found, *number;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &number, &found);
    printf("rank %d of %d runs program %d\n", rank, size, found ? *number : -1);
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    int last = rank == size - 1;
    if (last && !strcmp(argv[1], "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
    if (last && !strcmp(argv[1], "skip")) return 0;
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    return last && !strcmp(argv[1], "status") ? 3 : 0;
}
