/* Each rank works in a directory of its own, removes it, and checks that it sees nothing of the undo
 * journal. Rank 0 reads a line of input before each step. */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <glob.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank;

static void finish_step(int step) {
  char line[80];
  printf("step %d of rank %d\n", step, rank);
  fflush(stdout);
  assert(rank != 0 || fgets(line, sizeof line, stdin));
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int count, char **arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char top[32], work[40], result[40];
  snprintf(top, sizeof top, "work.%d", rank);
  snprintf(work, sizeof work, "%s/inner", top);
  snprintf(result, sizeof result, "../../result.%d", rank);
  assert(mkdir(top, 0755) == 0 && mkdir(work, 0755) == 0 && chdir(work) == 0);
  int directory = open(".", O_RDONLY | O_DIRECTORY), file = creat("draft", 0644);
  assert(directory >= 0 && file >= 0);
  finish_step(0);

  struct stat found;
  assert(renameat(directory, "draft", AT_FDCWD, result) == 0 && close(directory) == 0);
  assert(fsync(file) == 0 && fchmod(file, 0600) == 0);
  assert(stat(result, &found) == 0 && found.st_nlink == 1);
  assert(fstat(file, &found) == 0 && found.st_nlink == 1);
  assert(chdir("../..") == 0 && rmdir(work) == 0 && rmdir(top) == 0);
  glob_t hidden;
  assert(glob(".c*", 0, NULL, &hidden) == GLOB_NOMATCH);
  finish_step(1);
  return MPI_Finalize();
}
