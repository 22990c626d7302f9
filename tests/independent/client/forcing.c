/* An input that all open again at each step, to read its next record. Now and then one of them writes it anew.
 *
 * Each word of a version is the time at which that was written. */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

#include "client.h"

#define RECORDS 8
#define RECORD_WORDS 20000
/* A clash keeps a file from leases for 10 s, so a version must last longer to get one. */
#define VERSION_MILLISECONDS 13000

static uint64_t words[RECORDS * RECORD_WORDS], version;

/* In place, or under another name that then replaces it. */
void renew_the_forcing(void) {
    uint64_t time = now() * 1000;
    if (time < version + VERSION_MILLISECONDS) return;
    int is_replaced = salt() % 2;
    char name[32] = "forcing";
    if (is_replaced) sprintf(name, "forcing-%d", me);
    for (int at = 0; at < RECORDS * RECORD_WORDS; at++) words[at] = time;
    int file = open(name, O_WRONLY | O_CREAT, 0644);
    require(write(file, words, sizeof words) == sizeof words && !close(file) && !rename(name, "forcing"), "forcing");
    record("renewed %d %lu", world.step, time);
}

void read_the_forcing(void) {
    ssize_t bytes = RECORD_WORDS * sizeof *words;
    int file = open("forcing", O_RDONLY);
    require(pread(file, words, bytes, world.step % RECORDS * bytes) == bytes && !close(file), "forcing");
    version = words[0];
    record("forced %d %lu %lu", world.step, version, words[RECORD_WORDS - 1]);
}
