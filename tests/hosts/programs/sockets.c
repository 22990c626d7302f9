/* Holds the socket that the argument names, and uses it in each step as its library would. `serve` is the other end. */
#include "steps.h"

#include <errno.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>

static struct sockaddr_in address(int port) { return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }

static int dial(int kind, int port) {
    struct sockaddr_in peer = address(port);
    int end = socket(AF_INET, kind, 0);
    CHECK(!connect(end, (void *)&peer, sizeof peer));
    return end;
}

static int listen_at(int port) {
    struct sockaddr_in own = address(port);
    int end = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(!setsockopt(end, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
    CHECK(!bind(end, (void *)&own, sizeof own) && !listen(end, 99));
    return end;
}

int main(int count, char **words) {
    const char *way = words[1];
    if (!strcmp(way, "serve")) listen_at(7000), puts("serving"), fflush(stdout), pause();
    MPI_Init(&count, &words);
    int end = !strcmp(way, "stream") ? dial(SOCK_STREAM, 7000) : !strcmp(way, "datagrams") ? dial(SOCK_DGRAM, 7000)
            : !strcmp(way, "listener") ? listen_at(7001) : syscall(SYS_io_uring_setup, 8, (char[120]){0});
    while (next_step(MPI_COMM_WORLD)) {
        struct sockaddr_in peer;
        if (!strcmp(way, "stream") && send(end, "x", 1, MSG_NOSIGNAL) < 0) {
            CHECK(errno == ECONNRESET);
            puts("reset");
            /* The old one stays open, so that the next move meets a connection that has ended. */
            end = dial(SOCK_STREAM, 7000);
        }
        if (!strcmp(way, "datagrams")) CHECK(!getpeername(end, (void *)&peer, &(socklen_t){sizeof peer}) && ntohs(peer.sin_port) == 7000);
        if (!strcmp(way, "listener")) {
            int caller = dial(SOCK_STREAM, 7001);
            CHECK(!close(accept(end, NULL, NULL)) && !close(caller));
        }
    }
    return MPI_Finalize();
}
