/* Takes all of the user's room for pipes, as a full node's ranks do while each lends its pages through one of 1 MiB. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int ends[2];
    do {
        if (pipe(ends)) return 1;
        close(ends[1]);
    } while (fcntl(ends[0], F_SETPIPE_SZ, 1 << 20) > 0);
    /* The rest, and what the user's other processes may give back. */
    for (int more = 0; more < 500; more++) pipe(ends), close(ends[1]);
    printf("full: %d\n", getpid());
    fflush(stdout);
    pause();
}
