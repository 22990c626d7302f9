/* Reads the two files of a data set under one shared lock. */
#include "case.h"
#include <sys/file.h>

static void take(const char *name, char *word) {
    FILE *file = fopen(name, "r");
    if (!file || fscanf(file, "%15s", word) != 1) exit(2);
    fclose(file);
}

int main(void) {
    char wind[16], rain[16];
    begin();
    ready();
    int lock = open("forcing.lock", O_RDONLY);
    if (flock(lock, LOCK_SH)) return 2;
    take("wind", wind);
    ready();
    take("rain", rain);
    close(lock);
    printf("used %s %s\n", wind, rain);
    return end(1, "");
}
