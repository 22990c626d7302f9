/* Rank 1 makes files at home and in a cloud. After each later move it compares their inode numbers. */
#include "case.h"
#include <sys/stat.h>

enum { FILES = 64 };

int main(void) {
    struct stat first[FILES], now;
    char names[FILES][16];
    int changed = 0;
    begin();
    for (int at = 0; at < FILES; at++) {
        if (at == FILES / 2) ready();
        if (rank != 1) continue;
        sprintf(names[at], "out%d", at);
        int file = open(names[at], O_RDWR | O_CREAT, 0644);
        fstat(file, &first[at]);
        close(file);
    }
    for (int move = 2; move <= 4; move++) {
        ready();
        int count = 0;
        for (int at = 0; at < FILES && rank == 1; at++) count += stat(names[at], &now) || now.st_ino != first[at].st_ino;
        if (count) printf("after move %d, %d of %d files have another inode number\n", move, count, FILES);
        changed += count;
    }
    return end(!changed, "changed");
}
