/* Asks once whether the kernel has io_uring, as a library does, and later relies on the answer. */
#include "case.h"
#include <sys/syscall.h>

static int works(void) {
    char parameters[120] = {0};
    return close(syscall(SYS_io_uring_setup, 8, parameters)) == 0;
}

int main(void) {
    begin();
    int worked = works();
    ready();
    return end(works() == worked, "io_uring has gone");
}
