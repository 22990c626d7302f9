/* Runs each line of its input, so that a test can look around from inside a rank that has moved.
 *
 *   open PATH   opens a file for reading and writing, as Fortran does
 *   read        prints that file's next byte
 *   load PATH   opens a library, and prints what its `answer` returns
 *   inode PATH  prints a file's device and inode numbers
 *   otherwise   a shell command
 *
 * It prints "done" after each.
 */
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void load(const char *path) {
    void *library = dlopen(path, RTLD_NOW);
    int (*answer)(void) = library ? (int (*)(void))dlsym(library, "answer") : NULL;
    printf("answer %d\n", answer ? answer() : -1);
}

int main(void) {
    char line[4096], byte = '?';
    int file = -1;
    MPI_Init(NULL, NULL);
    setvbuf(stdout, NULL, _IOLBF, 0);
    puts("done");
    while (fgets(line, sizeof line, stdin) && strcmp(line, "exit\n")) {
        line[strcspn(line, "\n")] = 0;
        if (!strncmp(line, "open ", 5)) {
            file = open(line + 5, O_RDWR | O_CLOEXEC);
        } else if (!strcmp(line, "read")) {
            printf("byte %c\n", read(file, &byte, 1) == 1 ? byte : '?');
        } else if (!strncmp(line, "load ", 5)) {
            load(line + 5);
        } else if (!strncmp(line, "inode ", 6)) {
            struct stat status;
            if (stat(line + 6, &status)) abort();
            printf("%lu %lu\n", status.st_dev, status.st_ino);
        } else if (system(line)) {
            puts("failed");
        }
        puts("done");
    }
    return MPI_Finalize();
}
