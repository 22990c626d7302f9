/* Prints a file's device and inode numbers, as each kind of call gives them, and its owner. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char **arguments) {
    struct stat named, opened, directory, input;
    struct statx extended;
    struct dirent *entry;
    DIR *listing = opendir(".");
    while ((entry = readdir(listing)) && strcmp(entry->d_name, arguments[1])) continue;
    if (!entry || stat(arguments[1], &named) || fstat(open(arguments[1], O_RDONLY), &opened) || lstat(".", &directory) ||
        statx(AT_FDCWD, arguments[1], 0, STATX_INO, &extended))
        return 1;
    if (dup2(open(arguments[1], O_RDONLY), 0) || stat("/dev/stdin", &input)) return 1;
    printf("numbers %lu:%lu ", input.st_dev, input.st_ino);
    printf("%lu:%lu %lu:%lu %u:%u:%llu %lu %lu %u:%u\n", named.st_dev, named.st_ino, opened.st_dev, opened.st_ino,
           extended.stx_dev_major, extended.stx_dev_minor, extended.stx_ino, entry->d_ino, directory.st_ino, named.st_uid, named.st_gid);
}
