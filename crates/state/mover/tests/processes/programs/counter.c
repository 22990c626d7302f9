/* Appends consecutive numbers to a file. Two copies that both ran would repeat some. */
#include "check.h"

static void leave(int signal) { _exit(7); }

int main(void) {
    signal(SIGUSR1, leave);
    int file = open("count", O_RDWR | O_CREAT | O_APPEND, 0666), count = 0, seen;
    for (say("ready"); running(); count++) {
        CHECK(write(file, &count, sizeof count) == sizeof count);
        usleep(200);
    }
    for (int at = 0; at < count; at++)
        CHECK(pread(file, &seen, sizeof seen, at * sizeof seen) == sizeof seen && seen == at);
    CHECK(lseek(file, 0, SEEK_END) == count * sizeof count);
    say("ok");
}
