/* After MPI_Finalize each rank writes its part in two halves, the second once the file `finish` exists.
 * At a SIGTERM it exits with 0. */
#include "case.h"

static void quit(int signal) { _exit(0); }

int main(int argc, char **argv) {
    char name[32];
    begin();
    if (argc > 1) signal(SIGTERM, quit);
    printf("rank %d has pid %d\n", rank, getpid());
    while (access("finalise", F_OK)) usleep(20000);
    MPI_Finalize();
    sprintf(name, "part.%d", rank);
    int part = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    dprintf(part, "first\n");
    printf("rank %d is writing\n", rank);
    while (access("finish", F_OK)) usleep(20000);
    dprintf(part, "second\n");
    return 0;
}
