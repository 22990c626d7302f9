/* A few names of the client's own, which it keeps changing in every way and never holds open. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client.h"

#define NAMES 5
#define PATH_BYTES 4096
/* A file that has this many is cut before the next append. */
#define FILE_BYTES_MAX 64

static char *path_of(char *path, const char *folder, int name) {
    snprintf(path, PATH_BYTES, "%s/tree-%d-%d", folder, me, name);
    return path;
}

/* Leaves out what the manual does not promise: the numbers of anything but a file, and a served file's times. */
static int describe(char *text, const char *path, int is_temporary) {
    struct stat status;
    char bytes[FILE_BYTES_MAX];
    if (lstat(path, &status)) return sprintf(text, " error:%d", errno);
    if (S_ISLNK(status.st_mode)) return sprintf(text, " link:%.*s", (int)readlink(path, bytes, sizeof bytes), bytes);
    if (!S_ISREG(status.st_mode)) return sprintf(text, " mode:%o", status.st_mode);
    int file = open(path, O_RDONLY);
    ssize_t length = read(file, bytes, sizeof bytes);
    require(length >= 0 && !close(file), "tree");
    return sprintf(text, " mode:%o,inode:%lu,links:%lu,size:%ld,bytes:%u,%s:%lu", status.st_mode, status.st_ino,
                   status.st_nlink, status.st_size, digest(bytes, length < 0 ? 0 : length), is_temporary ? "time" : "device",
                   is_temporary ? status.st_mtim.tv_sec * 1000000000ul + status.st_mtim.tv_nsec : status.st_dev);
}

static void survey(const char *when, const char *folder, int is_temporary) {
    char path[PATH_BYTES], text[NAMES * 200];
    for (int name = 0, length = 0; name < NAMES; name++)
        length += describe(text + length, path_of(path, folder, name), is_temporary);
    record("%s-tree %s%s", is_temporary ? "temporary" : "served", when, text);
}

static int append(const char *path, int flags) {
    uint32_t word = salt();
    int file = open(path, O_WRONLY | O_APPEND | flags, 0644);
    return write(file, &word, sizeof word) == sizeof word && !close(file);
}

/* Each call must succeed, given what `lstat` has just said. A replay chooses otherwise than the first time. */
static int change(const char *path, const char *other) {
    struct stat status, others;
    char target[16];
    int choice = salt() % 8, is_other_free = lstat(other, &others) != 0;
    sprintf(target, "to-%u", salt());
    if (lstat(path, &status))
        return choice == 0 ? !mkdir(path, 0755) : choice == 1 ? !symlink(target, path) : append(path, O_CREAT | O_EXCL);
    if (choice == 0 && is_other_free) return !rename(path, other);
    if (!S_ISREG(status.st_mode) || choice <= 1) return !remove(path);
    if (choice == 2 && (is_other_free || !S_ISDIR(others.st_mode))) return !rename(path, other);
    if (choice == 3 && is_other_free) return !link(path, other);
    if (choice == 4) return !chmod(path, (status.st_mode ^ S_IXUSR) & 0777);
    return append(path, status.st_size < FILE_BYTES_MAX ? 0 : O_TRUNC);
}

void change_a_tree(const char *folder, int is_temporary) {
    char path[PATH_BYTES], other[PATH_BYTES];
    survey("found", folder, is_temporary);
    for (int round = 0; round < 2; round++) {
        int name = draw(NAMES), other_name = (name + 1 + draw(NAMES - 1)) % NAMES;
        require(change(path_of(path, folder, name), path_of(other, folder, other_name)), "tree");
    }
    survey("left", folder, is_temporary);
}
