/* Rank N takes hold of what argument N names, until the file `drop` or `stop` appears. */
#include "check.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

/* The shift hides the short period of the low bytes, which shuffled bytes would show. */
static unsigned long next(unsigned long noise) { return (noise ^ noise >> 32) * 6364136223846793005ul + 1; }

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
    /* The same noise in every rank, apart from a word that keeps changing. */
    enum { WORDS = 2 << 20 };
    unsigned long *table = strcmp(thing, "table") ? NULL : malloc(WORDS * sizeof *table), noise = 1;
    for (int at = 0; table && at < WORDS; at++) table[at] = noise = next(noise);
    all_say("ready");

    for (int dropped = 0; !all_stop(); usleep(20000)) {
        if (table) table[(rank + 1) * 1000] += 1, noise -= 1;
        if (dropped || access("drop", F_OK) != 0) continue;
        dropped = 1;
        close(held);
        wait(NULL);
        printf("dropped %s\n", thing);
        fflush(stdout);
    }
    for (unsigned long at = 0, again = 1, ticks = 0; table && at < WORDS; at++) {
        ticks += table[at] - (again = next(again));
        if (at == WORDS - 1) CHECK(again - ticks == noise);
    }
    if (mapped) printf("mapped %s\n", mapped);
    all_say("ok");
    MPI_Finalize();
}
