/* Holds an exclusive lock on an HDF5 file, and a shared lock on another file. With an argument, only that. */
#include "check.h"
#include <sys/file.h>

int main(int count, char **arguments) {
    int output = open("output.h5", O_RDWR | O_CREAT, 0666), input = open("input", O_RDONLY | O_CREAT, 0666);
    CHECK(pwrite(output, "\x89HDF\r\n\x1a\n", 8, 1024) == 8 && dup(output) >= 0);
    CHECK((count > 1 || flock(output, LOCK_EX) == 0) && flock(input, LOCK_SH) == 0);
    for (say("ready"); running();) CHECK(pwrite(output, "data", 4, 2048) == 4);
    /* No lock of an old copy's may be in the way. */
    CHECK(close(input) == 0 && flock(open("input", O_RDONLY), LOCK_EX | LOCK_NB) == 0);
    say("ok");
}
