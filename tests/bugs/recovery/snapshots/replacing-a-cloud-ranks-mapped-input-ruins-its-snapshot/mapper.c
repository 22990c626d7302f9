/* Maps a table, closes its descriptor, and reads it at the end. */
#include "case.h"
#include <sys/mman.h>

int main(void) {
    begin();
    ready();
    int file = open("table", O_RDONLY);
    char *table = mmap(NULL, 7, PROT_READ, MAP_PRIVATE, file, 0);
    close(file);
    ready();
    return end(!memcmp(table, "monday", 6), "another table");
}
