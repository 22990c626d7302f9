#include "check.h"
#include <dirent.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

static int reads(int file, const char *expected) {
    char text[64] = "";
    return read(file, text, strlen(expected)) == strlen(expected) && !strcmp(text, expected);
}

int main(void) {
    int first = open("named", O_RDWR | O_CREAT | O_TRUNC | O_EXCL, 0666), twin = dup2(first, 200);
    CHECK(write(first, "abcdef", 6) == 6 && lseek(first, 1, SEEK_SET) == 1);
    int separate = open("named", O_RDWR | O_CLOEXEC);
    CHECK(lseek(separate, 1, SEEK_SET) == 1);

    int scratch = open("scratch", O_WRONLY | O_CREAT, 0666), scratch_reader = open("scratch", O_RDONLY);
    CHECK(write(scratch, "gone", 4) == 4 && unlink("scratch") == 0);
    int in_memory = memfd_create("private", 0);
    CHECK(pwrite(in_memory, "memfd", 5, 0) == 5);

    int many[70];
    for (int at = 0; at < 70; at++) CHECK(lseek(many[at] = open("named", O_RDONLY), at, SEEK_SET) == at);
    for (int at = 0; at < 70; at += 7) close(many[at]);

    int ends[2], event = eventfd(41, EFD_NONBLOCK), noise = open("/dev/urandom", O_RDONLY);
    CHECK(pipe(ends) == 0 && write(ends[1], "piped", 5) == 5 && fcntl(ends[0], F_SETFL, O_NONBLOCK) == 0);
    CHECK(mkdir("inner", 0777) == 0 && symlink("../stop", "inner/stop") == 0);
    int directory = open(".", O_RDONLY | O_DIRECTORY);
    DIR *listed = opendir("inner");
    while (readdir(listed)) {}
    int tickets = eventfd(1, EFD_NONBLOCK | EFD_SEMAPHORE), idle = eventfd(0, EFD_NONBLOCK);
    CHECK(dup2(fileno(tmpfile()), 201) == 201 && write(201, "sole", 4) == 4);
    FILE *log = fopen("log", "w");
    CHECK(chdir("inner") == 0);

    say("ready");
    /* Half a line waits in the buffer, and the real stream hides under another number. */
    fputs("o", stdout);
    int output = dup(1);
    CHECK(dup2(open("redirected", O_WRONLY | O_CREAT, 0666), 1) == 1);
    long lines = 0, seen;
    while (running()) {
        fprintf(log, "%ld\n", lines++);
        usleep(50);
    }

    for (int at = 0; at < 70; at++) CHECK(at % 7 == 0 || lseek(many[at], 0, SEEK_CUR) == at);
    CHECK(reads(first, "b") && reads(twin, "c") && reads(separate, "b"));
    CHECK(fcntl(first, F_GETFD) == 0 && fcntl(separate, F_GETFD) == FD_CLOEXEC);
    CHECK(write(scratch, "!", 1) == 1 && reads(scratch_reader, "gone!") && reads(in_memory, "memfd"));
    CHECK(reads(ends[0], "piped") && read(ends[0], &seen, 1) == -1 && errno == EAGAIN);
    CHECK(close(ends[1]) == 0 && read(ends[0], &seen, 1) == 0);
    CHECK(read(event, &seen, 8) == 8 && seen == 41 && read(event, &seen, 8) == -1);
    CHECK(!eventfd_write(tickets, 1) && read(tickets, &seen, 8) == 8 && read(tickets, &seen, 8) == 8);
    CHECK(read(tickets, &seen, 8) == -1 && read(idle, &seen, 8) == -1 && !readdir(listed));
    CHECK(lseek(201, 0, SEEK_SET) == 0 && reads(201, "sole"));
    CHECK(read(noise, &seen, 8) == 8);
    CHECK(fclose(log) == 0 && (log = fdopen(openat(directory, "log", O_RDONLY), "r")));
    for (long line = 0; line < lines; line++) CHECK(fscanf(log, "%ld", &seen) == 1 && seen == line);
    CHECK(fscanf(log, "%ld", &seen) == EOF);
    CHECK(write(1, "file", 4) == 4 && reads(open("redirected", O_RDONLY), "file") && dup2(output, 1) == 1);
    say("k");
}
