/* ahead DIRECTORY HABITS INPUT
 *
 * A model that keeps its files open. Its ranks work in pairs until DIRECTORY/stop exists. At each step the first pair
 * reads the first byte of INPUT. Each pair folds the sum of its bytes into its state, and prints its number, the step,
 * the sum and the state. HABITS has a letter for each of these:
 *
 *   u  INPUT is open for writing too, as Fortran's inputs are
 *   m  INPUT is read through a mapping
 *   o  every rank has a locked HDF5 file in DIRECTORY open for update, and adds its state at every 200th step.
 *      The second pair then has INPUT open too
 *   c  after SIGUSR1, every rank closes that file as soon as it finds that it runs ahead
 *   r  the same, by a raw system call
 *
 * A second thread makes a watched call each millisecond. While the steps go on and that call waits, the rank runs ahead
 * of a snapshot's mark, and shows that by taking the name `ahead-of-mark`. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { STEPS_A_RECORD = 200, STEPS_AHEAD_MIN = 25, NOT_WAITING = -1 };

static atomic_long step, waiting_since = NOT_WAITING;
static atomic_int is_stopping, may_close;

static uint64_t mix(uint64_t value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15u;
  return value ^ value >> 29;
}

static void *probe(void *unused) {
  for (;; usleep(1000)) {
    waiting_since = step;
    access("/dev/null", F_OK);
    waiting_since = NOT_WAITING;
  }
  return unused;
}

static void *await_stop(void *path) {
  while (access(path, F_OK) != 0) usleep(1500000);
  is_stopping = 1;
  return NULL;
}

static void allow_closing(int number) { may_close = number; }

static void require(int holds, const char *what) {
  if (!holds) perror(what), MPI_Abort(MPI_COMM_WORLD, 2);
}

int main(int argc, char **argv) {
  int level, rank;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char *habits = argv[2], *name = argv[3];

  /* A rank in a cloud checks its open input as it is copied. A change would fail that snapshot, and test nothing. */
  int input = -1, output = -1;
  if (rank < 2 || strchr(habits, 'o')) {
    input = open(name, strchr(habits, 'u') ? O_RDWR : O_RDONLY);
    require(input >= 0, name);
  }
  volatile char *mapped = NULL;
  if (strchr(habits, 'm')) mapped = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, input, 0), close(input);
  char path[4096], stop[4096];
  snprintf(path, sizeof path, "%s/%d", argv[1], rank);
  snprintf(stop, sizeof stop, "%s/stop", argv[1]);
  if (strchr(habits, 'o')) {
    output = open(path, O_RDWR | O_CREAT, 0644);
    require(write(output, "\x89HDF\r\n\x1a\n", 8) == 8 && flock(output, LOCK_EX) == 0, path);
  }
  if (strpbrk(habits, "cr")) signal(SIGUSR1, allow_closing);
  pthread_t thread;
  pthread_create(&thread, NULL, probe, NULL);
  if (rank % 2 == 0) pthread_create(&thread, NULL, await_stop, stop);

  uint64_t state = 0;
  char byte = 0;
  for (step = 1;; step++) {
    if (rank < 2) require(mapped ? (byte = *mapped) : pread(input, &byte, 1, 0) == 1, name);
    uint64_t own[3] = {byte, state, is_stopping}, other[3];
    MPI_Sendrecv(own, 3, MPI_UINT64_T, rank ^ 1, 0, other, 3, MPI_UINT64_T, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    require(other[1] == state, "the pair's states differ");
    state = mix(state + own[0] + other[0]);
    if (rank % 2 == 0) printf("pair %d %ld %lu %lu\n", rank / 2, step, own[0] + other[0], state), fflush(stdout);
    if (output >= 0 && step % STEPS_A_RECORD == 0) require(write(output, &state, 8) == 8, path);
    if (own[2] || other[2]) break;

    long since = waiting_since;
    int is_ahead = since != NOT_WAITING && step - since >= STEPS_AHEAD_MIN;
    prctl(PR_SET_NAME, is_ahead ? "ahead-of-mark" : "in-step");
    if (output >= 0 && is_ahead && may_close) {
      strchr(habits, 'c') ? close(output) : syscall(SYS_close, output);
      output = -1;
    }
    usleep(5000);
  }
  MPI_Finalize();
}
