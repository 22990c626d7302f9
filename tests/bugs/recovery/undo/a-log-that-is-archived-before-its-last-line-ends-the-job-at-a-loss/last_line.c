/* Keeps a log open, and writes its last line after the second gate. */
#include "case.h"

int main(void) {
    begin();
    ready();
    int log = open("model.log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    dprintf(log, "first\n");
    ready();
    dprintf(log, "last\n");
    close(log);
    ready();
    return end(1, "");
}
