/* Rank N takes hold of what argument N names, until the file `drop` or `stop` appears. */
#include "check.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

int main(int count, char **arguments) {
    int rank, held = -1;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *thing = rank + 1 < count ? arguments[rank + 1] : "nothing", *mapped = NULL;
    if (!strcmp(thing, "socket")) CHECK((held = socket(AF_UNIX, SOCK_STREAM, 0)) >= 0);
    if (!strcmp(thing, "child") && fork() == 0) _exit(0);
    if (!strncmp(thing, "write:", 6)) CHECK((held = open(thing + 6, O_WRONLY | O_CREAT, 0666)) >= 0);
    if (!strncmp(thing, "map:", 4)) {
        int file = open(thing + 4, O_RDONLY);
        CHECK((mapped = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0)) != MAP_FAILED);
        close(file);
    }
    all_say("ready");

    for (int dropped = 0; !all_stop(); usleep(20000)) {
        if (dropped || access("drop", F_OK) != 0) continue;
        dropped = 1;
        close(held);
        wait(NULL);
        printf("dropped %s\n", thing);
        fflush(stdout);
    }
    if (mapped) printf("mapped %s\n", mapped);
    all_say("ok");
    MPI_Finalize();
}
