/* Takes hold of one thing that cannot move. */
#include "check.h"
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/socket.h>

int main(int count, char **arguments) {
    const char *obstacle = arguments[1];
    int ends[2];
    if (!strcmp(obstacle, "socket")) CHECK(socket(AF_UNIX, SOCK_STREAM, 0) >= 0);
    if (!strcmp(obstacle, "child") && fork() == 0) _exit(0);
    if (!strcmp(obstacle, "pipe")) CHECK(pipe(ends) == 0 && close(ends[1]) == 0);
    if (!strcmp(obstacle, "epoll")) CHECK(epoll_create1(0) >= 0);
    if (!strcmp(obstacle, "lock")) CHECK(flock(open("locked", O_RDWR | O_CREAT, 0666), LOCK_EX) == 0);
    if (!strcmp(obstacle, "shared")) mmap(NULL, 1, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!strcmp(obstacle, "linked")) CHECK(creat("old", 0666) >= 0 && !link("old", "new") && !unlink("old"));
    if (!strcmp(obstacle, "proc")) CHECK(open("/proc/uptime", O_RDONLY) >= 0);
    for (say("ready"); running();) usleep(1000);
    say("ok");
}
