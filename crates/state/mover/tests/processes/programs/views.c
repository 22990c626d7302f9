/* Writes to files without names at seeded places, and reads each value back through every view of its file. */
#include "check.h"
#include <sys/stat.h>

enum { FILES = 3, WORDS = 4096, BYTES = WORDS * sizeof(long), SPARSE_BYTES = 8 << 20 };

struct views {
    int writer, reader;
    volatile long *mapped[3];
};

static void *map(int file, size_t bytes, int protection, int sharing) {
    void *start = mmap(NULL, bytes, protection, sharing, file, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

static struct views views_of(int file) {
    char path[40];
    sprintf(path, "/proc/self/fd/%d", file);
    CHECK(ftruncate(file, SPARSE_BYTES) == 0);
    return (struct views){file, open(path, O_RDONLY),
                          {map(file, BYTES, PROT_READ, MAP_SHARED), map(file, BYTES, PROT_READ, MAP_PRIVATE),
                           map(file, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE)}};
}

/* Only a mapping holds its file, and that goes on past the file's end. */
static long *table(int sharing) {
    int file = open("table", O_RDWR | O_CREAT, 0600);
    for (long word = 0; word < WORDS; word++) CHECK(write(file, &word, sizeof word) == sizeof word);
    long *words = map(file, 2 * BYTES, PROT_READ, sharing);
    CHECK(close(file) == 0 && unlink("table") == 0);
    return words;
}

int main(void) {
    struct views files[FILES] = {views_of(open("removed", O_RDWR | O_CREAT, 0600)),
                                 views_of(open("replaced", O_RDWR | O_CREAT, 0600)), views_of(fileno(tmpfile()))};
    CHECK(rename("removed", "replaced") == 0 && unlink("replaced") == 0);
    long *tables[] = {table(MAP_SHARED), table(MAP_PRIVATE)};
    volatile long *written = map(files[0].writer, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    *written = -1;
    unsigned seed = 1;
    say("ready");
    for (long step = 1, is_last = 0; !is_last; step++) {
        is_last = !running();
        long word = rand_r(&seed) % WORDS, found;
        for (struct views *file = files; file < files + FILES; file++) {
            CHECK(pwrite(file->writer, &step, sizeof step, word * sizeof step) == sizeof step);
            CHECK(pread(file->reader, &found, sizeof found, word * sizeof found) == sizeof found && found == step);
            for (int view = 0; view < 3; view++) CHECK(file->mapped[view][word] == step);
            struct stat status;
            CHECK(fstat(file->reader, &status) == 0 && status.st_size == SPARSE_BYTES && status.st_blocks * 512 < SPARSE_BYTES / 2);
        }
        for (int at = 0; at < 2; at++) CHECK(madvise(tables[at], BYTES, MADV_DONTNEED) == 0 && tables[at][word] == word);
        CHECK(*written == -1);
        usleep(1000);
    }
    say("ok");
}
