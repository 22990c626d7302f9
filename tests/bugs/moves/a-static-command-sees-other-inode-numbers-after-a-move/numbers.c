/* Prints a file's device and inode numbers. */
#include <stdio.h>
#include <sys/stat.h>

int main(int count, char **arguments) {
    struct stat file;
    return stat(arguments[1], &file) || printf("numbers %lu %lu\n", file.st_dev, file.st_ino) < 0;
}
