/* After a SIGTERM a worker finishes its task, saves its result and exits. The arguments give each rank's seconds for that.
   With $RERAISE it ends by raising the signal again. */
#include "case.h"

static volatile sig_atomic_t is_warned;

static void warn(int number) { is_warned = 1; }

int main(int argc, char **argv) {
    char name[32];
    begin();
    signal(SIGTERM, warn);
    puts("running");
    while (!is_warned) usleep(20000);
    for (int tenth = 0; tenth < 10 * atoi(argv[1 + rank]); tenth++) usleep(100000);
    sprintf(name, "result.%d", rank);
    FILE *file = fopen(name, "w");
    if (!file || fputs("saved\n", file) < 0 || fclose(file)) perror(name);
    else printf("rank %d has saved\n", rank);
    if (getenv("RERAISE")) signal(SIGTERM, SIG_DFL), raise(SIGTERM);
    return 143;
}
