/* Preloaded in an agent, makes its data path panic: the clock fails once, just after that task has
 * found the node's address by connecting a datagram socket. */
#define _GNU_SOURCE
#include <errno.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static __thread int fails;

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    int type;
    getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    fails = type == SOCK_DGRAM;
    return syscall(SYS_connect, socket, address, length);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!fails) return syscall(SYS_clock_gettime, clock, time);
    fails = 0, errno = EINVAL;
    return -1;
}
