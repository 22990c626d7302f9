/* In each step rank 0 looks at the same files, and all ranks then join a sum. It prints each step's looks in round trips. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { STEPS = 10, WORK_MICROSECONDS = 10000 };

static int is_present(const char *path) {
    struct stat status;
    return stat(path, &status) == 0;
}

static int is_absent(const char *path) { return !is_present(path); }

static int reads(const char *path) {
    char bytes[64];
    int file = open(path, O_RDONLY);
    return read(file, bytes, sizeof bytes) == 2 && close(file) == 0;
}

static const struct {
    const char *name, *paths;
    int (*look)(const char *);
    int count;
} CASES[] = {{"stat", "f%d", is_present, 1},     {"stat", "f%d", is_present, 6},
             {"stat", "f%d", is_present, 30},    {"stat in directories", "d%d/f", is_present, 6},
             {"absent", "none%d", is_absent, 1}, {"absent", "none%d", is_absent, 6},
             {"read", "f%d", reads, 3},          {"read", "f%d", reads, 12}};

int main(int count, char **arguments) {
    int rank, one = 1, sum;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (count != 2) fputs("usage: looks ROUND_TRIP_SECONDS\n", stderr), MPI_Abort(MPI_COMM_WORLD, 2);
    for (size_t which = 0; which < sizeof CASES / sizeof *CASES; which++) {
        if (rank == 0) printf("%s, %d:", CASES[which].name, CASES[which].count);
        for (int step = 0; step < STEPS; step++) {
            double began = MPI_Wtime();
            for (int file = 0; file < CASES[which].count && rank == 0; file++) {
                char path[64];
                snprintf(path, sizeof path, CASES[which].paths, file);
                if (!CASES[which].look(path)) fprintf(stderr, "a wrong answer about %s\n", path), MPI_Abort(MPI_COMM_WORLD, 1);
            }
            if (rank == 0) printf(" %.1f", (MPI_Wtime() - began) / atof(arguments[1]));
            usleep(WORK_MICROSECONDS);
            MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        }
        if (rank == 0) putchar('\n');
    }
    if (rank == 0) puts("looks: ok in all cases");
    MPI_Finalize();
    return 0;
}
