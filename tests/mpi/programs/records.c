/* As netCDF does, each rank writes its file's header only as it closes it: after the loop, or once `close` exists.
 * It also holds an input, a file with no name and a duplicate of its standard output, which keep nobody from leaving. */
#include <fcntl.h>

#include "check.h"

static void finish(int *file) {
    CHECK(*file < 0 || (write(*file, "whole", 5) == 5 && close(*file) == 0));
    *file = -1;
}

int main(int count, char **words) {
    start(&count, &words);
    char name[32];
    snprintf(name, sizeof name, "records.%d", rank_in(WORLD));
    int file = open(name, O_RDWR | O_CREAT, 0644);
    CHECK(file >= 0 && fopen(name, "r") && tmpfile() && dup(STDOUT_FILENO) >= 0);
    do {
        MPI_Barrier(WORLD);
        if (exists("close")) finish(&file);
        usleep(10000);
    } while (!sum_over(WORLD, exists("stop")));
    finish(&file);
    return MPI_Finalize();
}
