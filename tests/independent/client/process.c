/* What a process takes along when it moves, and what it finds on each node. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

#include "causeway.h"
#include "client.h"

#define PAGE 4096
#define PAGES 1024

static double seconds_on(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static double seconds_used(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1e-6;
}

/* All are read after the time in the first word, and before the record's own. */
void read_clocks(void) {
    double began = now();
    struct tms ticks;
    times(&ticks);
    record("clocks %.6f %.6f %.6f %.6f %.6f %.6f %.6f %.6f", began, MPI_Wtime(), seconds_on(CLOCK_MONOTONIC),
           seconds_on(CLOCK_THREAD_CPUTIME_ID), seconds_on(CLOCK_PROCESS_CPUTIME_ID), (double)clock() / CLOCKS_PER_SEC,
           seconds_used(), (double)(ticks.tms_utime + ticks.tms_stime) / sysconf(_SC_CLK_TCK));
}

static uint32_t weigh(int number, const char *page) { return (2 * number + 1) * digest(page, PAGE); }

/* Gives how the weight of all pages is meant to change. A page becomes zero, what other clients have too, what it
 * has been before, or itself but for a byte: a copy that was sent ahead must not stand in for any of those. */
static uint32_t rewrite(char *pages, int number) {
    char *page = pages + number * PAGE, next[PAGE] = {0};
    uint32_t before = weigh(number, page);
    int kind = draw(8);
    if (kind >= 6) memcpy(next, page, PAGE), next[draw(PAGE)]++;
    else if (kind >= 4) fill(next, PAGE, (me + 1) * 2 * PAGES + 2 * number + draw(2));
    else if (kind >= 2) fill(next, PAGE, number);
    if (kind) memcpy(page, next, PAGE);
    else madvise(page, PAGE, MADV_DONTNEED);
    return weigh(number, next) - before;
}

/* Records the weight that it finds, and the one that it leaves. Low pages change often, and high ones hardly ever. */
void churn_memory(void) {
    static char *pages;
    int is_new = !pages;
    if (is_new) pages = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    uint32_t found = 0, change = 0;
    for (int number = 0; number < PAGES; number++) found += weigh(number, pages + number * PAGE);
    for (int count = 0; count < (is_new ? PAGES : 12); count++)
        change += rewrite(pages, is_new ? count : (int)draw(1 + draw(PAGES)));
    record("memory %u %u", found, found + change);
}

/* Makes a folder, which unlike an open file cannot stop a move. */
static void try_to_write(const char *what, const char *folder) {
    char path[4096], host[MPI_MAX_PROCESSOR_NAME];
    snprintf(path, sizeof path, "%s/%d-%d", folder, me, world.step);
    causeway_node(host, &(int){0});
    int error = mkdir(path, 0755) ? errno : 0;
    record("tried %s %s %d", what, host, error);
    rmdir(path);
}

void try_the_disk(void) {
    if (getenv("UNNAMED")) try_to_write("unnamed", getenv("UNNAMED"));
    try_to_write("scratch", getenv("SCRATCH"));
}

/* By name, and through a descriptor that has been open all along. */
void identify_files(void) {
    static int file;
    struct stat named = {0}, opened = {0};
    if (!file) file = open("archive-0", O_RDONLY);
    require(!stat("archive-0", &named) && !fstat(file, &opened), "identity");
    record("identity %lu %lu %lu %lu", named.st_dev, named.st_ino, opened.st_dev, opened.st_ino);
}

/* Records what it finds, and what it leaves. The file is closed between steps. */
void rewrite_temporary_file(void) {
    char path[4096];
    uint32_t found = 0, left = salt();
    snprintf(path, sizeof path, "%s/of-%d", getenv("TMPDIR"), me);
    int file = open(path, O_RDWR | O_CREAT, 0600);
    int is_read = pread(file, &found, sizeof found, 0) >= 0;
    require(is_read && pwrite(file, &left, sizeof left, 0) == sizeof left && !close(file), "temporary");
    record("temporary %u %u", found, left);
}
