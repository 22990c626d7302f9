/* Holds the socket that the argument names, and finds it as it was in each step. `serve` stands in for a node's daemons. */
#include "steps.h"

#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pwd.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <syslog.h>

#define IS(name) !strcmp(way, name)
#define CACHE "/var/lib/sss/mc/passwd"
static struct sockaddr_un accounts = {AF_UNIX, "/var/lib/sss/pipes/nss"};

static struct sockaddr_in address(int port) { return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }

static void set(int end, int level, int name, int value) { CHECK(!setsockopt(end, level, name, &value, sizeof value)); }

static int get(int end, int level, int name) {
    int value;
    CHECK(!getsockopt(end, level, name, &value, &(socklen_t){sizeof value}));
    return value;
}

static int dial(int kind, int port) {
    struct sockaddr_in peer = address(port);
    int end = socket(AF_INET, kind, 0);
    CHECK(!connect(end, (void *)&peer, sizeof peer));
    return end;
}

static int wait_at(int kind, int port, int reuses) {
    struct sockaddr_in own = address(port);
    int end = socket(AF_INET, kind, 0);
    set(end, SOL_SOCKET, SO_REUSEADDR, reuses);
    set(end, SOL_SOCKET, SO_REUSEPORT, reuses);
    CHECK(!bind(end, (void *)&own, sizeof own) && (kind == SOCK_DGRAM || !listen(end, 99)));
    return end;
}

static int dial_accounts(void) {
    int end = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(!connect(end, (void *)&accounts, sizeof accounts));
    return end;
}

static void serve(void) {
    int end = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(!system("mount -t tmpfs lib /var/lib && mkdir -p /var/lib/sss/mc /var/lib/sss/pipes && echo cache >" CACHE));
    CHECK(!bind(end, (void *)&accounts, sizeof accounts) && !listen(end, 99));
    wait_at(SOCK_STREAM, 7000, 1);
    int log = socket(AF_UNIX, SOCK_DGRAM, 0);
    CHECK(!bind(log, (void *)&(struct sockaddr_un){AF_UNIX, "/dev/log"}, sizeof accounts));
    for (char line[200] = "serving"; puts(line), !fflush(stdout);) line[read(log, line, sizeof line - 1)] = 0;
}

int main(int count, char **words) {
    const char *way = words[1];
    if (IS("serve")) serve();
    MPI_Init(&count, &words);
    int listens = IS("listener") || IS("sole"), waits = listens || IS("datagrams"), events = epoll_create1(0);
    int end = listens ? wait_at(SOCK_STREAM, 7001, !IS("sole")) : IS("datagrams") ? wait_at(SOCK_DGRAM, 7001, 1)
            : IS("accounts") || IS("listing") ? dial_accounts() : IS("stream") ? dial(SOCK_STREAM, 7000)
            : socket(AF_INET, IS("idle") ? SOCK_STREAM : SOCK_DGRAM, 0);
    int cache = IS("accounts") ? open(CACHE, O_RDONLY) : -1;
    const char *cached = mmap(NULL, 5, PROT_READ, MAP_SHARED, cache, 0);
    set(end, SOL_SOCKET, SO_RCVBUF, 30000);
    if (IS("idle")) set(end, IPPROTO_TCP, TCP_KEEPIDLE, 77), set(socket(AF_UNIX, SOCK_DGRAM, 0), SOL_SOCKET, SO_PASSCRED, 1);
    if (IS("option")) set(end, IPPROTO_IP, IP_RECVTTL, 1);
    if (IS("group")) {
        struct ip_mreq group = {{htonl(0xe0000063)}, {htonl(INADDR_LOOPBACK)}};
        CHECK(!setsockopt(end, IPPROTO_IP, IP_ADD_MEMBERSHIP, &group, sizeof group));
    }
    if (IS("unread")) {
        wait_at(SOCK_DGRAM, 7002, 1);
        int sender = dial(SOCK_DGRAM, 7002);
        CHECK(write(sender, "x", 1) == 1 && !close(sender));
    }
    if (IS("listing")) CHECK(getpwent());
    if (waits) CHECK(!fcntl(end, F_SETFL, O_NONBLOCK) && !epoll_ctl(events, EPOLL_CTL_ADD, end, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = 42}}));
    for (int step = 1; next_step(MPI_COMM_WORLD); step++) {
        struct stat status;
        struct epoll_event event;
        if (IS("log")) syslog(LOG_INFO, "step %d", step);
        if (IS("listing")) while (getpwent()) continue;
        CHECK(get(end, SOL_SOCKET, SO_RCVBUF) == 60000);
        if (IS("idle")) CHECK(get(end, IPPROTO_TCP, TCP_KEEPIDLE) == 77);
        if (waits) {
            CHECK(get(end, SOL_SOCKET, SO_REUSEADDR) == !IS("sole") && get(end, SOL_SOCKET, SO_REUSEPORT) == !IS("sole"));
            int caller = dial(get(end, SOL_SOCKET, SO_TYPE), 7001);
            CHECK(write(caller, "x", 1) == 1);
            CHECK(fcntl(end, F_GETFL) & O_NONBLOCK);
            while (epoll_wait(events, &event, 1, -1) < 0) CHECK(errno == EINTR);
            CHECK(event.data.fd == 42);
            int taker = listens ? accept(end, NULL, NULL) : dup(end);
            CHECK(read(taker, &(char){0}, 1) == 1 && !close(taker) && !close(caller));
        }
        /* As SSSD's client does, it goes to the node's daemon and cache once it finds the old ones gone. */
        if (IS("accounts") && recv(end, &(char){0}, 1, MSG_DONTWAIT) < 0 && errno == ECONNRESET) {
            CHECK(!memcmp(cached, "cache", 5) && !fstat(cache, &status) && status.st_nlink == 0);
            CHECK(!close(end) && !close(cache) && !munmap((void *)cached, 5));
            set(end = dial_accounts(), SOL_SOCKET, SO_RCVBUF, 30000);
            cached = mmap(NULL, 5, PROT_READ, MAP_SHARED, cache = open(CACHE, O_RDONLY), 0);
            puts("reset");
        }
    }
    return MPI_Finalize();
}
