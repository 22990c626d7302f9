/* Every rank writes new files in each phase: output PHASE:FILES:KILOBYTES...
 *
 * A phase begins when `go/PHASE` exists, and its files go to the directory PHASE. It ends once all bytes are home.
 * The phase `exclusive` opens with O_EXCL, and `renamed` gives each file its name after closing it.
 * Every byte of a file is its rank's number, modulo 256. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char block[1 << 20];
static int rank;

static void require(int holds, const char *name) {
    if (holds) return;
    perror(name);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void await(const char *phase) {
    char name[64];
    snprintf(name, sizeof name, "go/%s", phase);
    while (rank == 0 && access(name, F_OK)) usleep(50000);
    MPI_Barrier(MPI_COMM_WORLD);
}

static void write_file(const char *phase, int number, size_t bytes) {
    char name[96], draft[104];
    int renames = !strcmp(phase, "renamed"), flag = strcmp(phase, "exclusive") ? O_TRUNC : O_EXCL;
    snprintf(name, sizeof name, "%s/%d.%d", phase, number, rank);
    snprintf(draft, sizeof draft, renames ? "%s.draft" : "%s", name);
    int file = open(draft, O_WRONLY | O_CREAT | flag, 0644);
    require(file >= 0, draft);
    for (ssize_t written; bytes; bytes -= written) {
        written = write(file, block, bytes < sizeof block ? bytes : sizeof block);
        require(written > 0, draft);
    }
    require(!close(file) && (!renames || !rename(draft, name)), name);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    memset(block, rank, sizeof block);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("ready"), fflush(stdout);
    for (int at = 1; at < count; at++) {
        char phase[32];
        int files;
        size_t kilobytes;
        require(sscanf(words[at], "%31[a-z]:%d:%zu", phase, &files, &kilobytes) == 3, words[at]);
        await(phase);
        double began = MPI_Wtime();
        for (int number = 0; number < files; number++) write_file(phase, number, kilobytes * 1000);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("%s took %.3f\n", phase, MPI_Wtime() - began), fflush(stdout);
    }
    await("end");
    if (rank == 0) puts("output: ok at home");
    return MPI_Finalize();
}
