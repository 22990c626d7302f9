/* Once `go` exists, gives a symbolic link and a named pipe a second name. Once `end` does, prints their link counts. */
#include "case.h"
#include <sys/stat.h>

int main(void) {
    struct stat link_status, pipe_status;
    begin();
    puts("running");
    while (access("go", F_OK)) usleep(20000);
    if (link("link", "link.2") || link("pipe", "pipe.2")) return end(0, "the names are taken");
    puts("linked");
    while (access("end", F_OK)) usleep(20000);
    lstat("link", &link_status), lstat("pipe", &pipe_status);
    printf("counts: %ld %ld\n", link_status.st_nlink, pipe_status.st_nlink);
    return end(1, "");
}
