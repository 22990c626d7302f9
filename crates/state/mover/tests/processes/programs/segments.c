/* Has shared memory of its own: seen through several mappings, partly unmapped, sparse, and sealed. */
#include "check.h"
#include <sys/stat.h>
#include <sys/wait.h>

enum { PAGE = 4096, BOTH = PROT_READ | PROT_WRITE };

static char *map(int file, long pages, long first, int access) {
    char *start = mmap(NULL, pages * PAGE, access, MAP_SHARED | (file < 0 ? MAP_ANONYMOUS : 0), file, first * PAGE);
    CHECK(start != MAP_FAILED);
    return start;
}

static int make(long bytes) {
    int file = memfd_create("table", MFD_ALLOW_SEALING);
    CHECK(file >= 0 && ftruncate(file, bytes) == 0);
    return file;
}

static int is_readable(char *page) { return madvise(page, PAGE, 22 /* MADV_POPULATE_READ */) == 0; }

int main(void) {
    /* With no descriptor left, the lowest view is short and hidden, and the last passes the end. */
    int file = make(100 * PAGE);
    char *hidden = map(file, 1, 2, PROT_NONE), *writer = map(file, 40, 50, BOTH), *reader = map(file, 70, 50, PROT_READ);
    CHECK(pwrite(file, "h", 1, 2 * PAGE) == 1 && pwrite(file, "g", 1, 20 * PAGE) == 1 && close(file) == 0);

    int sparse = make((1l << 34) + 5);
    char *last = map(sparse, 1, (1l << 34) / PAGE, BOTH), *anonymous = map(-1, 3, 0, BOTH);
    last[4] = 'l';
    CHECK(fcntl(sparse, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_FUTURE_WRITE) == 0);
    CHECK(madvise(writer, 40 * PAGE, MADV_DONTFORK) == 0);
    map(make(0), 1, 0, PROT_READ);

    say("ready");
    for (char count = 0; running(); usleep(1000)) {
        CHECK(((volatile char *)reader)[39 * PAGE] == count);
        ((volatile char *)writer)[39 * PAGE] = ++count;
    }
    struct stat status;
    CHECK(fstat(sparse, &status) == 0 && status.st_size == (1l << 34) + 5 && status.st_blocks < 1 << 14);
    CHECK(last[4] == 'l' && fcntl(sparse, F_GET_SEALS) == (F_SEAL_GROW | F_SEAL_FUTURE_WRITE));
    CHECK(is_readable(reader + 49 * PAGE) && !is_readable(reader + 50 * PAGE) && !is_readable(hidden));
    CHECK(mprotect(hidden, PAGE, PROT_READ) == 0 && (hidden = mremap(hidden, PAGE, 19 * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
    CHECK(hidden[0] == 'h' && hidden[18 * PAGE] == 'g');
    if (fork() == 0) _exit(!(anonymous[2 * PAGE] = 'c') || is_readable(writer));
    int ended;
    CHECK(wait(&ended) > 0 && ended == 0 && anonymous[2 * PAGE] == 'c');
    say("ok");
}
