#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  int rank;
  MPI_Comm both, near;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, 1 - rank, 0, &both);
  if (atoi(argv[1])) MPI_Intercomm_merge(both, rank, &both);
  MPI_Comm_split_type(both, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &near);
  if (rank == 0) puts(near == MPI_COMM_NULL ? "no partner on this host" : "a partner on this host");
  MPI_Finalize();
}
