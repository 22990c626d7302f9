/* chain DIRECTORY MEGABYTES [STEPS]
 *
 * Each step depends on every rank's memory and on all earlier steps, with messages in flight from one
 * step to the next. Rank 0 prints a line a step, and every rank appends one to a file of its own. So a
 * rank that is restored wrongly, a message that is lost or repeated, or a write that is not taken back
 * changes what the job leaves. Without STEPS it runs until DIRECTORY/stop exists.
 *
 * With OWN_CREDENTIALS set, the kernel gives rank 0's main thread credentials apart from the other
 * threads', as it does in a rank that an agent without root has restored. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { SMALL_WORDS = 4, LARGE_WORDS = 10000, WORDS_A_STEP = 2000 };

static uint64_t mix(uint64_t value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15u;
  return value ^ value >> 29;
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  int rank, size;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  size_t words = (size_t)atol(argv[2]) * 1000000 / 8 + LARGE_WORDS;
  long steps = argc > 3 ? atol(argv[3]) : -1;
  uint64_t *field = malloc(words * 8), state = rank;
  /* Half of each word is noise, so that it compresses about as a model's memory does. */
  for (size_t at = 0; at < words; at++) field[at] = mix(at * size + rank) >> 32;

  char path[4096], stop[4096];
  snprintf(path, sizeof path, "%s/%d", argv[1], rank);
  snprintf(stop, sizeof stop, "%s/stop", argv[1]);
  FILE *log = fopen(path, "a");
  if (!log) MPI_Abort(MPI_COMM_WORLD, 2);

  static uint64_t out[LARGE_WORDS], in[LARGE_WORDS];
  MPI_Status statuses[2];
  MPI_Request pending[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  for (long step = 1;; step++) {
    if (rank == 0 && getenv("OWN_CREDENTIALS")) prctl(PR_SET_KEEPCAPS, 0);
    MPI_Waitall(2, pending, statuses);
    for (int at = 0; at < LARGE_WORDS; at++) state = mix(state + in[at]);
    for (int count = 0; count < WORDS_A_STEP; count++) {
      uint64_t *word = &field[state % words];
      state = mix(state + *word + 1);
      *word = state >> 32;
    }
    int length = step % 3 ? SMALL_WORDS : LARGE_WORDS;
    for (int at = 0; at < length; at++) out[at] = mix(state + at);
    MPI_Irecv(in, length, MPI_UINT64_T, (rank + size - 1) % size, 0, MPI_COMM_WORLD, &pending[0]);
    MPI_Isend(out, length, MPI_UINT64_T, (rank + 1) % size, 0, MPI_COMM_WORLD, &pending[1]);

    uint64_t sums[2] = {state, rank == 0 && (steps < 0 ? access(stop, F_OK) == 0 : step == steps)};
    MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    state = mix(state + sums[0]);
    fprintf(log, "%ld %016lx\n", step, state);
    fflush(log);
    if (rank == 0) printf("step %ld %016lx\n", step, sums[0]), fflush(stdout);
    if (sums[1]) break;
    if (steps < 0) usleep(10000);
  }
  MPI_Waitall(2, pending, statuses);
  for (size_t at = 0; at < words; at++) state = mix(state + field[at]);
  fprintf(log, "end %016lx\n", state);
  int failed = fclose(log);
  MPI_Finalize();
  return failed;
}
