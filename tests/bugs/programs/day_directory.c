/* Works in `day` until the second gate, and writes its result there unless it has an argument. */
#include "case.h"

int main(int count, char **words) {
    begin();
    ready();
    if (chdir("day")) return 2;
    ready();
    if (count == 1) dprintf(creat("result", 0644), "the first run\n");
    if (chdir("..")) return 2;
    ready();
    return end(1, "");
}
