/* Copies standard output to standard error, which is never held. */
#include <stdio.h>
#include <unistd.h>

static ssize_t echo(void *unused, const char *bytes, size_t length) {
    return write(1, bytes, length) < 0 ? -1 : write(2, bytes, length);
}

__attribute__((constructor)) static void begin_echo(void) {
    stdout = fopencookie(NULL, "w", (cookie_io_functions_t){.write = echo});
}
