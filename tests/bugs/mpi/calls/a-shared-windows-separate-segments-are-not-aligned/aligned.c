#include <emmintrin.h>
#include <mpi.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  int count = atoi(argv[1]);
  double *field;
  MPI_Info hints;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "alloc_shared_noncontig", "true");
  MPI_Info_set(hints, "mpi_minimum_memory_alignment", "64");
  MPI_Win_allocate_shared(count * sizeof *field, sizeof *field, hints, MPI_COMM_WORLD, &field, &window);
  for (int i = 0; i + 1 < count; i += 2) _mm_store_pd(field + i, _mm_set1_pd(i));
  MPI_Win_free(&window);
  MPI_Finalize();
  return (size_t)field % 64 != 0;
}
