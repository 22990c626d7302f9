/* Maps its inputs, every other one as shared. At the end it writes to the one that an equal copy has replaced. */
#include "case.h"
#include <sys/mman.h>

int main(void) {
    const char *names[] = {"replaced", "shared", "removed", "copied", "large"};
    char *views[5];
    begin();
    ready();
    for (int at = 0; at < 5; at++) {
        int file = open(names[at], O_RDONLY);
        views[at] = mmap(NULL, 7, PROT_READ, at % 2 ? MAP_SHARED : MAP_PRIVATE, file, 0);
        close(file);
    }
    ready();
    int copy = open("copied", O_WRONLY), are_right = write(copy, "sunday", 6) == 6 && !close(copy);
    for (int at = 0; at < 5; at++) are_right &= !memcmp(views[at], at == 3 ? "sunday" : "monday", 6);
    return end(are_right, "other bytes");
}
