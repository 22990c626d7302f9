/* What a node's turns cost in the kernel over TCP and over UDP, with no encryption, framing or repair.
 * A copy runs on each node of a lab. At each step it reads all that has come, and writes to some of the nodes
 * that follow it. It prints its processor time and the bytes that it got. `bench/traffic carriers` drives it.
 *
 *     carriers tcp|udp BYTES START SECONDS ADDRESS... */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

/* A row of a grid of 7 by 7, written every other step of 6 ms. A segment fills an MTU of 1,500. */
enum { PEERS = 6, STEP_NS = 12000000, SEGMENT_BYTES = 1472, PORT = 7500, BATCH = 16, BYTES_MAX = 60000 };

static char buffers[BATCH][1 << 16];

static int must(int result, const char *call) {
    if (result < 0) err(1, "%s", call);
    return result;
}

static void set(int socket, int level, int name, int value) { must(setsockopt(socket, level, name, &value, sizeof value), "setsockopt"); }

static void sleep_until(long long ns) { clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){ns / 1000000000, ns % 1000000000}, NULL); }

static long read_udp(int socket) {
    struct iovec slices[BATCH];
    struct mmsghdr batch[BATCH];
    long bytes = 0;
    for (int count = BATCH; count == BATCH;) {
        for (int at = 0; at < BATCH; at++) {
            slices[at] = (struct iovec){buffers[at], sizeof buffers[at]};
            batch[at] = (struct mmsghdr){.msg_hdr = {.msg_iov = &slices[at], .msg_iovlen = 1}};
        }
        count = recvmmsg(socket, batch, BATCH, MSG_DONTWAIT, NULL);
        for (int at = 0; at < count; at++) bytes += batch[at].msg_len;
    }
    return bytes;
}

static long read_tcp(int poller) {
    struct epoll_event ready[PEERS];
    long bytes = 0;
    for (int count = epoll_wait(poller, ready, PEERS, 0); count-- > 0;) {
        long got = recv(ready[count].data.fd, buffers[0], sizeof buffers[0], MSG_DONTWAIT);
        if (got > 0) bytes += got;
    }
    return bytes;
}

int main(int count, char **words) {
    if (count != 5 + PEERS || atoi(words[2]) > BYTES_MAX) errx(2, "usage: carriers tcp|udp BYTES START SECONDS and %d addresses", PEERS);
    int is_tcp = !strcmp(words[1], "tcp"), bytes = atoi(words[2]), outgoing[PEERS], poller = epoll_create1(0);
    long long start_ns = atoll(words[3]) * 1000000000, end_ns = start_ns + atoll(words[4]) * 1000000000;
    struct sockaddr_in own = {.sin_family = AF_INET, .sin_port = htons(PORT)}, peers[PEERS];
    int listener = must(socket(AF_INET, is_tcp ? SOCK_STREAM : SOCK_DGRAM, 0), "socket");
    set(listener, SOL_SOCKET, SO_REUSEADDR, 1);
    must(bind(listener, (void *)&own, sizeof own), "bind");
    if (is_tcp) must(listen(listener, PEERS), "listen");
    else set(listener, SOL_UDP, UDP_SEGMENT, SEGMENT_BYTES), set(listener, SOL_UDP, UDP_GRO, 1);

    /* A copy that started too late would leave its peers waiting. */
    alarm(end_ns / 1000000000 - time(NULL) + 10);
    sleep_until(start_ns - 1000000000);
    struct iovec slice = {buffers[0], bytes};
    struct mmsghdr turn[PEERS];
    for (int at = 0; at < PEERS; at++) {
        peers[at] = own, peers[at].sin_addr.s_addr = inet_addr(words[5 + at]);
        turn[at] = (struct mmsghdr){.msg_hdr = {.msg_name = &peers[at], .msg_namelen = sizeof own, .msg_iov = &slice, .msg_iovlen = 1}};
        if (!is_tcp) continue;
        outgoing[at] = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
        must(setsockopt(outgoing[at], SOL_TCP, TCP_CONGESTION, "reno", 4), "setsockopt");
        set(outgoing[at], SOL_TCP, TCP_NODELAY, 1);
        must(connect(outgoing[at], (void *)&peers[at], sizeof own), "connect");
    }
    for (int at = 0; is_tcp && at < PEERS; at++) {
        struct epoll_event event = {.events = EPOLLIN, .data.fd = must(accept(listener, NULL, NULL), "accept")};
        must(epoll_ctl(poller, EPOLL_CTL_ADD, event.data.fd, &event), "epoll_ctl");
    }

    long received = 0, writes = 0;
    clock_t began = clock();
    for (long long step_ns = start_ns; step_ns < end_ns; step_ns += STEP_NS, writes += PEERS) {
        sleep_until(step_ns);
        received += is_tcp ? read_tcp(poller) : read_udp(listener);
        if (!is_tcp) must(sendmmsg(listener, turn, PEERS, 0), "sendmmsg");
        for (int at = 0; is_tcp && at < PEERS; at++) must(write(outgoing[at], buffers[0], bytes), "write");
    }
    double seconds = (double)(clock() - began) / CLOCKS_PER_SEC;
    sleep_until(end_ns + 1000000000);
    for (long more; (more = is_tcp ? read_tcp(poller) : read_udp(listener));) received += more;
    printf("%f %ld %ld\n", seconds, writes, received);
    return 0;
}
