/* Standard streams, and files in the job's directory. Each line is `CLIENT NUMBER LENGTH`, a space, and
 * that many times one letter. */
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "client.h"

#define PADDING_MAX 200000
#define ARCHIVES 6
#define PRIME 4294967291

static char line[PADDING_MAX + 64];
static FILE *own;
static int common;

void open_streams(void) {
    sprintf(line, "own-%d", me);
    own = fopen(line, "w");
    common = open("common", O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (!own || common < 0) perror("a file of the job"), exit(70);
}

/* The client's own file is never flushed or closed: that is left to `exit`. */
void write_streams(void) {
    static int number;
    int padding = draw(draw(25) ? 100 : PADDING_MAX) + salt() % 16;
    int length = sprintf(line, "%d %d %d ", me, number, padding);
    memset(line + length, 'a' + number % 26, padding);
    length += padding;
    line[length++] = '\n';
    record("line %d %d", number++, padding);
    int half = length / 2;
    require(fwrite(line, 1, half, stdout) == (size_t)half && !fflush(stdout), "stdout");
    require(fwrite(line, 1, length, own) == (size_t)length, "own");
    require(write(common, line, length) == length, "common");
    require(fwrite(line + half, 1, length - half, stdout) == (size_t)(length - half) && !fflush(stdout), "stdout");
}

void read_input(void) {
    char bytes[512];
    struct pollfd input = {.fd = 0, .events = POLLIN};
    ssize_t length = poll(&input, 1, 0) == 1 ? read(0, bytes, sizeof bytes) : 0;
    if (length > 0) record("input %.*s", (int)length, bytes);
}

/* One rank rewrites a file and closes it. After a collective call, another opens and reads it. */
void write_baton(void) {
    if (world.rank != world.step % world.size) return;
    char name[32];
    int length = 1 + draw(PADDING_MAX);
    sprintf(name, "baton-%d", me);
    fill(line, length, salt());
    int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    require(file >= 0 && write(file, line, length) == length && !close(file), "baton");
    record("offered %d -2 %u", world.step, digest(line, length));
}

void read_baton(void) {
    if (world.rank != (int)(mix(world.step + 11) % world.size)) return;
    char name[32];
    int writer = world.clients[world.step % world.size];
    sprintf(name, "baton-%d", writer);
    FILE *file = fopen(name, "r");
    require(file != NULL, "baton");
    if (!file) return;
    size_t length = fread(line, 1, sizeof line, file);
    require(!ferror(file) && !fclose(file), "baton");
    record("got %d %d -2 %u", world.step, writer, digest(line, length));
}

/* Reads on through files that nobody changes, each of several blocks. Only the descriptor knows the offset. */
void read_archives(void) {
    static uint32_t words[PADDING_MAX / 2];
    static int file = -1, number;
    if (file < 0) {
        char name[32];
        sprintf(name, "archive-%d", number % ARCHIVES);
        require((file = open(name, O_RDONLY)) >= 0, "archive");
        if (file < 0) return;
    }
    ssize_t length = read(file, words, sizeof *words * (1 + draw(PADDING_MAX / 2)));
    require(length >= 0, "archive");
    if (length < 0) return;
    /* Of all that was read, as one little-endian number. */
    uint64_t remainder = 0;
    for (ssize_t at = length / sizeof *words; at-- > 0;) remainder = (remainder << 32 | words[at]) % PRIME;
    record("read %d %zd %lu", number, length, remainder);
    if (length == 0) close(file), file = -1, number++;
}
