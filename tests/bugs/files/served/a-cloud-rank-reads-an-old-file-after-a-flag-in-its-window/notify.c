// Prints in how many rounds rank 1 read an older forcing than its flag had announced.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void publish(int round) {
  FILE *file = fopen("forcing.new", "w");
  if (!file || fprintf(file, "%d\n", round) < 0 || fclose(file) || rename("forcing.new", "forcing"))
    MPI_Abort(MPI_COMM_WORLD, 3);
}

static int load(void) {
  int round;
  FILE *file = fopen("forcing", "r");
  if (!file || fscanf(file, "%d", &round) != 1) MPI_Abort(MPI_COMM_WORLD, 4);
  fclose(file);
  return round;
}

int main(int argc, char **argv) {
  int rank, found, stale = 0;
  volatile int *flag;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(64, sizeof *flag, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  *flag = 0;
  MPI_Win_lock_all(0, window);
  if (rank == 0) publish(0);
  for (int round = 1; round <= 10; round++) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      usleep(150000);
      publish(round);
      MPI_Put(&round, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
      MPI_Win_flush(1, window);
      continue;
    }
    while (*flag != round) {
      MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
      MPI_Win_sync(window);
      load();
      usleep(400000);
    }
    if (atoi(argv[1])) MPI_Win_sync(window);
    stale += load() != round;
  }
  if (rank == 1) printf("%d\n", stale);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
}
