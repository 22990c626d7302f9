// Gives examples/coupled a clock in every rank, by the linker's --wrap and with no change to its source.
// A rank keeps its readings in memory, so they move with it and cost no traffic. A rollback takes back those of the
// steps that it undoes. At the end rank 0 writes all to the file `clocks`, as doubles: the number of ranks and of
// steps, and then each rank's `struct step` for each step.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

// All but the last are times of day, which go on through a move or a rollback.
struct step { double began, solved, computed, coupled, processor_seconds; };

static struct step *steps;
static int count;

static double now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 976563 / 1024.0; // Coarse readings compress.
}

static void *checked(void *pointer) {
  if (!pointer) {
    perror("clocks");
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  return pointer;
}

void __real___coupler_MOD_start_coupling(int *step, int *last_step);
void __wrap___coupler_MOD_start_coupling(int *step, int *last_step) {
  steps = checked(realloc(steps, ++count * sizeof *steps));
  steps[count - 1].began = now(CLOCK_REALTIME);
  __real___coupler_MOD_start_coupling(step, last_step);
}

void __real___physics_MOD_step_columns(int *step);
void __wrap___physics_MOD_step_columns(int *step) {
  steps[count - 1].solved = now(CLOCK_REALTIME);
  double before = now(CLOCK_THREAD_CPUTIME_ID);
  __real___physics_MOD_step_columns(step);
  steps[count - 1].processor_seconds = now(CLOCK_THREAD_CPUTIME_ID) - before;
  steps[count - 1].computed = now(CLOCK_REALTIME);
}

void __real___coupler_MOD_finish_coupling(int *step, int *last_step);
void __wrap___coupler_MOD_finish_coupling(int *step, int *last_step) {
  __real___coupler_MOD_finish_coupling(step, last_step);
  steps[count - 1].coupled = now(CLOCK_REALTIME);
}

void __real___grid_MOD_free_grid(void);
void __wrap___grid_MOD_free_grid(void) {
  int rank, ranks, bytes = count * sizeof *steps;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  void *all = rank ? NULL : checked(calloc(ranks, bytes));
  MPI_Gather(steps, bytes, MPI_BYTE, all, bytes, MPI_BYTE, 0, MPI_COMM_WORLD);
  if (!rank) {
    double shape[] = {ranks, count};
    FILE *file = checked(fopen("clocks", "w"));
    if (!fwrite(shape, sizeof shape, 1, file) || fwrite(all, bytes, ranks, file) != (size_t)ranks || fclose(file)) checked(NULL);
  }
  free(all);
  __real___grid_MOD_free_grid();
}
