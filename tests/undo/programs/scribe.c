/* Does to its files and streams what models do, and depends on all of it: a step that is repeated, lost
 * or left half undone changes the output or the files.
 *
 *     scribe STEPS
 *
 * Rank 0 reads one line of input a step, so a test decides how far the job goes. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(condition)                                                    \
  do {                                                                      \
    if (!(condition)) {                                                     \
      fprintf(stderr, "rank %d, line %d: %m\n", rank, __LINE__);            \
      MPI_Abort(MPI_COMM_WORLD, 2);                                         \
    }                                                                       \
  } while (0)

static int rank, size;

static const char *name(const char *kind, int number) {
  static char names[2][64];
  static int turn;
  turn = !turn;
  snprintf(names[turn], sizeof names[turn], "%s.%d.%d", kind, rank, number);
  return names[turn];
}

/* Adds to a number that an earlier step left in a file. */
static long add_in_place(int file, off_t offset, long term) {
  long sum = 0;
  CHECK(pread(file, &sum, sizeof sum, offset) >= 0);
  sum += term;
  CHECK(pwrite(file, &sum, sizeof sum, offset) == sizeof sum);
  return sum;
}

static long add_by_rewriting(const char *from, const char *to, long term) {
  long sum = 0;
  FILE *file = fopen(from, "r");
  CHECK(!file || (fscanf(file, "%ld", &sum) == 1 && fclose(file) == 0));
  CHECK((file = fopen(to, "w")) && fprintf(file, "%ld\n", sum += term) > 0);
  CHECK(fflush(file) == 0 && fsync(fileno(file)) == 0 && fclose(file) == 0);
  return sum;
}

static long change_files(int step, long term, int records) {
  long sum = add_in_place(records, (step % 3) << 20, term);
  sum += add_by_rewriting(name("state", 0), name("state", 0), term);
  sum += add_by_rewriting(name("checkpoint", 0), name("draft", 0), term);
  CHECK(rename(name("draft", 0), name("checkpoint", 0)) == 0);

  CHECK(mkdir(name("partial", 0), 0755) == 0 && chdir(name("partial", 0)) == 0);
  int dump = open("dump", O_WRONLY | O_CREAT | O_EXCL, 0644);
  CHECK(dump >= 0 && dprintf(dump, "%ld\n", sum) > 0 && close(dump) == 0 && chdir("..") == 0);
  CHECK(rename(name("partial", 0), name("output", step)) == 0);
  if (step >= 2) {
    char old[80];
    snprintf(old, sizeof old, "%s/dump", name("output", step - 2));
    CHECK(unlink(old) == 0 && rmdir(name("output", step - 2)) == 0);
  }
  return sum;
}

int main(int count, char **arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  FILE *log = fopen(name("log", 0), "w");
  int everyones = open("everyones", O_WRONLY | O_CREAT | O_APPEND, 0644);
  int records = open(name("records", 0), O_RDWR | O_CREAT, 0644);
  CHECK(log && everyones >= 0 && records >= 0);
  int scratch = open(name("scratch", 0), O_RDWR | O_CREAT, 0644);
  MPI_File table;
  CHECK(MPI_File_open(MPI_COMM_WORLD, "table", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &table) == 0);

  for (int step = 0; step < atoi(arguments[1]); step++) {
    char line[200] = "";
    CHECK(rank != 0 || fgets(line, sizeof line, stdin));
    MPI_Bcast(line, sizeof line, MPI_CHAR, 0, MPI_COMM_WORLD);
    /* What follows "?" is a file to wait for. */
    line[strcspn(line, "\n")] = 0;
    while (strchr(line, '?') && access(strchr(line, '?') + 1, F_OK) != 0) usleep(20000);
    long sum = change_files(step, atol(line) + rank, records), cell = 0, total;
    /* It stays open, and later snapshots must take it for the rank's own. */
    CHECK(step != 4 || unlink(name("scratch", 0)) == 0);
    sum += add_in_place(scratch, 0, step);
    CHECK(fprintf(log, "%d %ld\n", step, sum) > 0 && fflush(log) == 0);
    CHECK(write(everyones, "x", 1) == 1);
    CHECK(MPI_File_read_at_all(table, rank * sizeof cell, &cell, 1, MPI_LONG, MPI_STATUS_IGNORE) == 0);
    cell += sum;
    CHECK(MPI_File_write_at_all(table, rank * sizeof cell, &cell, 1, MPI_LONG, MPI_STATUS_IGNORE) == 0);
    /* What follows "!" is a command for the last rank. */
    if (rank == size - 1 && strchr(line, '!')) CHECK(system(strchr(line, '!') + 1) == 0);
    MPI_Allreduce(&cell, &total, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    printf("step %d of rank %d: %ld\n", step, rank, total);
    fflush(stdout);
  }
  CHECK(MPI_File_close(&table) == 0 && fclose(log) == 0);
  return MPI_Finalize();
}
