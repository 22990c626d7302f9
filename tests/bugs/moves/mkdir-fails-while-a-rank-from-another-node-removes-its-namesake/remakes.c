/* After a line of input, each rank keeps making and removing $TMPDIR/work, and prints the calls that fail. */
#include "case.h"

int main(void) {
    enum { ROUNDS = 2000 };
    char name[4096];
    begin();
    snprintf(name, sizeof name, "%s/work", getenv("TMPDIR"));
    if (rank == 0) puts("ready"), getchar();
    MPI_Barrier(MPI_COMM_WORLD);
    for (int round = 0; round < ROUNDS; round++) {
        if (mkdir(name, 0700)) printf("wrong: mkdir: %m\n");
        else if (rmdir(name)) printf("wrong: rmdir: %m\n");
    }
    MPI_Finalize();
}
