/* Writes a restart file of 20 MiB. After a line of input it removes that, and writes the next. */
#include "case.h"

static long save(void) {
    static char field[1 << 20];
    long bytes = 0, more = 0;
    int file = creat("restart", 0644);
    while (bytes < 20 << 20 && (more = write(file, field, sizeof field)) > 0) bytes += more;
    close(file);
    return bytes;
}

int main(void) {
    begin();
    save();
    ready();
    unlink("restart");
    return end(save() == 20 << 20, "the restart file is short");
}
