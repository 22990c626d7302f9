/* Rank 1 works in run. Rank 0 renames that to run.1 and starts a new run. Rank 1 is rolled back, and then writes its result. */
#include "case.h"
#include <sys/stat.h>

static void put(const char *path, const char *text) {
    FILE *file = fopen(path, "w");
    if (!file || fputs(text, file) < 0 || fclose(file)) MPI_Abort(MPI_COMM_WORLD, 9);
}

int main(void) {
    begin();
    if (rank == 0) mkdir("run", 0755);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) chdir("run"), put("result", "unfinished\n");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) rename("run", "run.1"), mkdir("run", 0755), put("run/result", "second\n");
    ready();
    if (rank == 1) put("result", "first\n");
    return end(1, "failed");
}
