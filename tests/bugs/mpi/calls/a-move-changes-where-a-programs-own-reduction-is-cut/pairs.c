// Finds each cell's largest value and its owner. Prints how many cells were wrong before and after its input ended.
#include <mpi.h>
#include <stdio.h>

enum { CELLS = 1501 };
static int rank, size;

static void larger(void *from, void *into, int *length, MPI_Datatype *type) {
  double *a = from, *b = into;
  for (int i = 0; i + 1 < *length; i += 2)
    if (a[i] > b[i]) b[i] = a[i], b[i + 1] = a[i + 1];
}

static int wrong_cells(MPI_Op op) {
  double own[CELLS][2], all[CELLS][2];
  int wrong = 0;
  for (int i = 0; i < CELLS; i++) own[i][0] = (i + rank) % size, own[i][1] = rank;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Allreduce(own, all, 2 * CELLS, MPI_DOUBLE, op, MPI_COMM_WORLD);
  for (int i = 0; i < CELLS; i++) wrong += all[i][0] != size - 1 || (i + (int)all[i][1]) % size != size - 1;
  return wrong;
}

int main(int argc, char **argv) {
  MPI_Op op;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Op_create(larger, 1, &op);
  int before = wrong_cells(op);
  if (rank == 0) fputs("ready\n", stderr), getchar();
  int after = wrong_cells(op);
  if (rank == 0) printf("%d %d\n", before, after);
  MPI_Finalize();
}
