/* After a line of input, each rank keeps making and removing $TMPDIR/work, at first with a file in it, and prints what fails. */
#include <dirent.h>

#include "case.h"

static int count_names(const char *path) {
    int count = 0;
    DIR *stream = opendir(path);
    for (struct dirent *entry; stream && (entry = readdir(stream));) count += entry->d_name[0] != '.';
    closedir(stream);
    return count;
}

int main(void) {
    enum { ROUNDS = 2000, FILLED_ROUNDS = 600 };
    char work[4096], own[4200];
    begin();
    snprintf(work, sizeof work, "%s/work", getenv("TMPDIR"));
    snprintf(own, sizeof own, "%s/%d", work, rank);
    if (rank == 0) puts("ready"), getchar();
    MPI_Barrier(MPI_COMM_WORLD);
    for (int round = 0; round < ROUNDS; round++) {
        if (mkdir(work, 0700)) printf("wrong: mkdir: %m\n");
        if (round < FILLED_ROUNDS) {
            if (close(creat(own, 0600))) printf("wrong: creat: %m\n");
            if (count_names(work) != 1) puts("wrong: listing");
            if (unlink(own)) printf("wrong: unlink: %m\n");
        }
        if (rmdir(work)) printf("wrong: rmdir: %m\n");
    }
    MPI_Finalize();
}
