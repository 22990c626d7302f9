/* Times a rank's use of files: "log" lines, "write" or "read" a file of MEGABYTES, or "open" small ones.
 * With a third word, each rank has a file of its own. What is read is checked against what "write" writes. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <unistd.h>

enum { MEGABYTE = 1 << 20, WORDS = MEGABYTE / 8, LINES = 10000, OPENS = 20 };
static uint64_t block[WORDS];
static char field[32] = "field";

static void require(int holds, const char *what) {
    if (holds) return;
    perror(what);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static uint64_t word(uint64_t at) { return at * 0x9e3779b97f4a7c15u; }

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static double log_lines(void) {
    static double times[LINES];
    FILE *file = fopen("log", "a");
    for (int line = 0; line < LINES; line++) {
        double start = MPI_Wtime();
        require(file && fprintf(file, "step %d is done\n", line) > 0 && fflush(file) == 0, "log");
        times[line] = MPI_Wtime() - start;
    }
    require(fclose(file) == 0, "close");
    qsort(times, LINES, sizeof *times, ascending);
    return times[LINES * 99 / 100];
}

static void write_field(uint64_t megabytes) {
    int file = open(field, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    for (uint64_t megabyte = 0; megabyte < megabytes; megabyte++) {
        for (int at = 0; at < WORDS; at++) block[at] = word(megabyte * WORDS + at);
        require(write(file, block, MEGABYTE) == MEGABYTE, "write");
    }
    /* `close` does not wait for home, and this call does. */
    require(close(file) == 0 && statvfs(".", &(struct statvfs){0}) == 0, "close");
}

static void read_field(uint64_t megabytes) {
    int file = open(field, O_RDONLY), wrong = 0;
    for (uint64_t megabyte = 0; megabyte < megabytes; megabyte++) {
        require(read(file, block, MEGABYTE) == MEGABYTE, "read");
        for (int at = 0; at < WORDS; at++) wrong |= block[at] != word(megabyte * WORDS + at);
    }
    require(!wrong && close(file) == 0, "contents");
}

static void open_small(void) {
    for (int number = 0; number < OPENS; number++) {
        char name[32];
        sprintf(name, "small-%d", number);
        FILE *file = fopen(name, "w");
        require(file && fputs("text\n", file) >= 0 && fclose(file) == 0, "small");
    }
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (argc > 3) sprintf(field, "field-%d", rank);
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime(), seconds = 0;
    if (!strcmp(argv[1], "log")) seconds = log_lines();
    if (!strcmp(argv[1], "write")) write_field(atoi(argv[2]));
    if (!strcmp(argv[1], "read")) read_field(atoi(argv[2]));
    if (!strcmp(argv[1], "open")) open_small();
    MPI_Barrier(MPI_COMM_WORLD);
    if (!seconds) seconds = (MPI_Wtime() - start) / (strcmp(argv[1], "open") ? 1 : OPENS);
    if (rank == 0) printf("files: ok %.6f\n", seconds);
    MPI_Finalize();
    return 0;
}
