/* Asks once whether the kernel has asynchronous I/O, as a library does, and later relies on the answer. */
#include "case.h"
#include <sys/syscall.h>

static int works(void) {
    unsigned long context = 0;
    return syscall(SYS_io_setup, 8, &context) == 0 && syscall(SYS_io_destroy, context) == 0;
}

int main(void) {
    begin();
    int worked = works();
    ready();
    return end(works() == worked, "io_setup has gone");
}
