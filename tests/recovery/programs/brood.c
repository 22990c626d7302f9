/* brood DIRECTORY [STEPS]
 *
 * The parents always have one spawned world of two ranks. Each step mixes the children's state into the
 * parents'. Whenever the file DIRECTORY/turn-N exists, the Nth world finishes and the next is spawned.
 * Every process appends its steps to a file of its own, and every child prints a line at each end of its
 * life. DIRECTORY/turns lists the steps of the turns, so that a run with STEPS can repeat them.
 * Without STEPS it runs until DIRECTORY/stop exists. Children do not enter MPI while DIRECTORY/hold exists. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { GO_ON, TURN, STOP };

static const char *directory;

static FILE *open_file(const char *name, int first, int second, const char *mode) {
  char path[4096];
  int length = sprintf(path, "%s/", directory);
  sprintf(path + length, name, first, second);
  return fopen(path, mode);
}

static int exists(const char *name, int number) {
  FILE *file = open_file(name, number, 0, "r");
  return file && fclose(file) == 0;
}

/* Returns the order that the first parent gave. */
static int take_step(MPI_Comm family, uint64_t *state, int order, FILE *log) {
  uint64_t sums[2] = {*state, order};
  MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_UINT64_T, MPI_SUM, family);
  *state = (*state ^ sums[0] >> 7) * 0x9e3779b97f4a7c15u + 1;
  fprintf(log, "%016lx\n", *state);
  fflush(log);
  return sums[1];
}

static void be_child(MPI_Comm parents, int world, int rank) {
  MPI_Comm family;
  uint64_t state = 100 * world + rank;
  /* This fails if an earlier life of this child was not taken back. */
  FILE *log = open_file("child-%d-%d", world, rank, "wx");
  if (!log) MPI_Abort(MPI_COMM_WORLD, 3);
  printf("child %d of world %d begins\n", rank, world);
  MPI_Intercomm_merge(parents, 1, &family);
  while (take_step(family, &state, GO_ON, log) == GO_ON) continue;
  printf("child %d of world %d ends\n", rank, world);
  fclose(log);
  MPI_Comm_free(&family);
  MPI_Comm_disconnect(&parents);
}

static void be_parent(char *program, int rank, long steps) {
  uint64_t state = rank;
  FILE *log = open_file("parent-%d", rank, 0, "a");
  FILE *turns = rank ? NULL : open_file("turns", 0, 0, steps ? "r" : "a");
  long step = 0, turn = 0;
  for (int world = 1, order = GO_ON; order != STOP; world++) {
    char number[16], *arguments[] = {(char *)directory, number, NULL};
    MPI_Comm children, family;
    MPI_Info place;
    sprintf(number, "%d", world);
    MPI_Info_create(&place);
    MPI_Info_set(place, "domain", world % 2 ? "east" : "home");
    MPI_Comm_spawn(program, arguments, 2, place, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
    MPI_Info_free(&place);
    MPI_Intercomm_merge(children, 0, &family);
    if (rank == 0 && steps && fscanf(turns, "%ld", &turn) != 1) turn = 0;
    do {
      step++, order = GO_ON;
      if (rank == 0 && steps) order = step == steps ? STOP : step == turn ? TURN : GO_ON;
      if (rank == 0 && !steps) order = exists("turn-%d", world) ? TURN : exists("stop", 0) ? STOP : GO_ON;
      if (order == TURN && !steps) fprintf(turns, "%ld\n", step), fflush(turns);
      order = take_step(family, &state, order, log);
      if (rank == 0) printf("step %ld\n", step);
      if (!steps) usleep(10000);
    } while (order == GO_ON);
    MPI_Comm_free(&family);
    MPI_Comm_disconnect(&children);
  }
  fclose(log);
}

int main(int argc, char **argv) {
  MPI_Comm parents;
  int rank;
  directory = argv[1];
  while (argc > 2 && exists("hold", 0)) usleep(10000);
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_get_parent(&parents);
  if (parents == MPI_COMM_NULL)
    be_parent(argv[0], rank, argc > 2 ? atol(argv[2]) : 0);
  else
    be_child(parents, atoi(argv[2]), rank);
  return MPI_Finalize();
}
