/* What files without a name have besides their content, and a pipe whose writer has gone. */
#include "check.h"
#include <sys/file.h>
#include <sys/stat.h>

static int is_locked(int file) {
    char path[40];
    sprintf(path, "/proc/self/fd/%d", file);
    return flock(open(path, O_RDONLY), LOCK_SH | LOCK_NB) == -1;
}

int main(void) {
    int sealed = memfd_create("table", MFD_ALLOW_SEALING), scratch = fileno(tmpfile()), ends[2];
    CHECK(write(sealed, "abc", 3) == 3 && fcntl(sealed, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_WRITE) == 0);
    CHECK(futimens(sealed, (struct timespec[]){{5, 6}, {7, 8}}) == 0);
    CHECK(ftruncate(scratch, 4096) == 0 && flock(scratch, LOCK_EX) == 0);
    volatile long *view = mmap(NULL, 4096, PROT_READ, MAP_SHARED, scratch, 0);
    CHECK(pipe(ends) == 0 && write(ends[1], "end", 3) == 3 && close(ends[1]) == 0);
    say("ready");
    for (long step = 1; running(); step++) CHECK(pwrite(scratch, &step, sizeof step, 0) == sizeof step && *view == step);
    struct stat status;
    CHECK(fstat(sealed, &status) == 0 && status.st_mtim.tv_sec == 7 && status.st_mtim.tv_nsec == 8);
    CHECK(fcntl(sealed, F_GET_SEALS) == (F_SEAL_GROW | F_SEAL_WRITE) && is_locked(scratch));
    char text[9];
    CHECK(read(ends[0], text, sizeof text) == 3 && read(ends[0], text, sizeof text) == 0);
    say("ok");
}
