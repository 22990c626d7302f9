/* Rank N takes hold of what argument N names, until the file `drop` or `stop` appears. */
#include "check.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

/* The shift hides the short period of the low bytes, which shuffled bytes would show. */
static unsigned long next(unsigned long noise) { return (noise ^ noise >> 32) * 6364136223846793005ul + 1; }

enum { WORDS = 2 << 20 };

static void check_noise(unsigned long *words) {
    for (unsigned long at = 0, noise = 1; at < WORDS; at++) CHECK(words[at] == (noise = next(noise)));
}

int main(int count, char **arguments) {
    int rank, held = -1;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *thing = rank + 1 < count ? arguments[rank + 1] : "nothing", *mapped = NULL;
    if (!strcmp(thing, "socket")) CHECK((held = socket(AF_NETLINK, SOCK_DGRAM, 0)) >= 0);
    /* With no environment it lacks the library, and so cannot be copied. */
    int child = strcmp(thing, "child") ? -1 : fork();
    if (child == 0) execve("/bin/sleep", (char *[]){"sleep", "infinity", NULL}, NULL), _exit(1);
    if (!strncmp(thing, "write:", 6)) CHECK((held = open(thing + 6, O_WRONLY | O_CREAT, 0666)) >= 0);
    if (!strncmp(thing, "map:", 4)) {
        int file = open(thing + 4, O_RDONLY);
        CHECK((mapped = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0)) != MAP_FAILED);
        close(file);
    }
    /* The same noise in every rank, apart from a word that keeps changing. */
    unsigned long *table = strcmp(thing, "table") ? NULL : malloc(WORDS * sizeof *table), noise = 1;
    for (int at = 0; table && at < WORDS; at++) table[at] = noise = next(noise);
    /* The same noise once, in the middle of a window or segment that is mostly holes. */
    unsigned long *shared = NULL;
    MPI_Win window;
    MPI_Comm sharers;
    MPI_Comm_split(MPI_COMM_WORLD, !strcmp(thing, "window"), 0, &sharers);
    if (!strcmp(thing, "window")) {
        MPI_Aint bytes = rank ? 0 : 64l << 30;
        MPI_Win_allocate_shared(bytes, 1, MPI_INFO_NULL, sharers, &shared, &window);
        MPI_Win_shared_query(window, 0, &bytes, &(int){0}, &shared);
        shared += bytes / 16;
    }
    if (!strcmp(thing, "segment")) {
        CHECK((held = shm_open("/causeway-test-table", O_RDWR | O_CREAT, 0600)) >= 0 && ftruncate(held, 32 * WORDS) == 0);
        CHECK((shared = mmap(NULL, 8 * WORDS, PROT_READ | PROT_WRITE, MAP_SHARED, held, 8 * WORDS)) != MAP_FAILED);
    }
    for (int at = 0; shared && rank == 0 && at < WORDS; at++) shared[at] = noise = next(noise);
    all_say("ready");

    for (int dropped = 0; !all_stop(); usleep(20000)) {
        if (table) table[(rank + 1) * 1000] += 1, noise -= 1;
        int drops = !dropped && access("drop", F_OK) == 0;
        if (shared) MPI_Allreduce(MPI_IN_PLACE, &drops, 1, MPI_INT, MPI_MAX, sharers);
        if (!drops) continue;
        dropped = 1;
        close(held);
        if (shared) check_noise(shared), shared = NULL, MPI_Win_free(&window), MPI_Comm_free(&sharers);
        if (!strcmp(thing, "late-socket")) CHECK(socket(AF_NETLINK, SOCK_DGRAM, 0) >= 0);
        if (child > 0) kill(child, SIGKILL), wait(NULL);
        printf("dropped %s\n", thing);
        fflush(stdout);
    }
    for (unsigned long at = 0, again = 1, ticks = 0; table && at < WORDS; at++) {
        ticks += table[at] - (again = next(again));
        if (at == WORDS - 1) CHECK(again - ticks == noise);
    }
    if (shared) check_noise(shared);
    if (mapped) printf("mapped %s\n", mapped);
    all_say("ok");
    MPI_Finalize();
}
