/* Prints a file's first byte through each kind of mapping, and goes on without one that fails. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>

int main(int count, char **words) {
    int file = open(words[count - 1], O_RDONLY);
    for (int is_shared = 0; is_shared < 2; is_shared++) {
        char *byte = mmap(NULL, 1, PROT_READ, is_shared ? MAP_SHARED : MAP_PRIVATE, file, 0);
        if (byte != MAP_FAILED) printf("%s %c\n", is_shared ? "shared" : "private", *byte);
        fflush(stdout);
    }
}
