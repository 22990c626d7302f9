// Each rank runs a shell command in each step, with $RANK and $STEP, until the file `finish` exists.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int rank, done = 0;
  char line[4096];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; !done; step++) {
    snprintf(line, sizeof line, "RANK=%d STEP=%d; %s", rank, step, argv[1]);
    if (system(line) != 0) {
      fprintf(stderr, "rank %d: the command failed in step %d\n", rank, step);
      MPI_Abort(MPI_COMM_WORLD, 9);
    }
    usleep(200000);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      printf("step %d\n", step);
      fflush(stdout);
      done = access("finish", F_OK) == 0;
    }
    MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
