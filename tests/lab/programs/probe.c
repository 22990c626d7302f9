/* Tries a network, with no help from Causeway.
 *
 *   probe serve PORT                 answer on TCP and UDP
 *   probe tcp|udp ADDRESS PORT MS    print the server's host name and the round trip, or fail after MS
 *   probe stream ADDRESS PORT MB     send a pattern over TCP, which the server checks
 *   probe train ADDRESS PORT COUNT   send numbered IP packets of 128 bytes over UDP, and say how they came back
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { PERIOD = 65521, BLOCK = 1 << 18, WAGON = 100 };
static unsigned char pattern[PERIOD + BLOCK], block[BLOCK];

static double now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static void serve_stream(int peer, const char *name) {
    uint64_t total = 0;
    ssize_t length;
    while ((length = read(peer, block, BLOCK)) > 0) {
        if (memcmp(block, pattern + total % PERIOD, length)) errx(1, "damaged bytes");
        total += length;
    }
    dprintf(peer, "%s received %lu", name, total);
    close(peer);
}

static void serve(struct sockaddr_in address) {
    char name[64];
    gethostname(name, sizeof name);
    struct pollfd sockets[] = {{socket(AF_INET, SOCK_STREAM, 0), POLLIN},
                               {socket(AF_INET, SOCK_DGRAM, 0), POLLIN}};
    for (int at = 0; at < 2; at++)
        if (bind(sockets[at].fd, (struct sockaddr *)&address, sizeof address)) err(1, "bind");
    listen(sockets[0].fd, 16);
    puts("serving");
    fflush(stdout);
    while (poll(sockets, 2, -1) > 0) {
        if (sockets[0].revents) serve_stream(accept(sockets[0].fd, NULL, NULL), name);
        if (!sockets[1].revents) continue;
        socklen_t size = sizeof address;
        int echoes = recvfrom(sockets[1].fd, block, BLOCK, 0, (struct sockaddr *)&address, &size) == WAGON;
        sendto(sockets[1].fd, echoes ? (char *)block : name, echoes ? WAGON : strlen(name), 0, (struct sockaddr *)&address, size);
    }
}

/* Packets leave in fours. A byte follows until it is answered, and so ends the train. */
static void train(int peer, long count) {
    struct { long number; double sent_ms; char rest[WAGON - 16]; } wagon = {0};
    long sent = 0, received = 0, passed = 0, highest = -1, gap = 0;
    double slowest_ms = 0;
    for (;;) {
        if (sent == count) send(peer, "", 1, 0);
        for (int at = 0; at < 4 && sent < count; at++) {
            wagon.number = sent++, wagon.sent_ms = now_ms();
            if (send(peer, &wagon, WAGON, 0) < 0) err(1, "send");
        }
        usleep(8000);
        for (ssize_t length; (length = recv(peer, &wagon, WAGON, MSG_DONTWAIT)) > 0; received++) {
            if (length != WAGON) {
                printf("received %ld passed %ld gap %ld slowest_ms %.0f\n", received, passed, gap, slowest_ms);
                exit(0);
            }
            if (now_ms() - wagon.sent_ms > slowest_ms) slowest_ms = now_ms() - wagon.sent_ms;
            if (wagon.number - highest - 1 > gap) gap = wagon.number - highest - 1;
            if (wagon.number > highest) highest = wagon.number;
            else passed++;
        }
    }
}

int main(int count, char **words) {
    for (size_t at = 0; at < sizeof pattern; at++) pattern[at] = at % PERIOD * 2654435761u >> 13;
    struct sockaddr_in address = {.sin_family = AF_INET};
    if (count == 3) {
        address.sin_port = htons(atoi(words[2]));
        serve(address);
    }
    if (count != 5) errx(2, "see the top of probe.c");
    address.sin_addr.s_addr = inet_addr(words[2]);
    address.sin_port = htons(atoi(words[3]));
    int is_train = !strcmp(words[1], "train");
    int datagram = is_train || !strcmp(words[1], "udp"), stream = !strcmp(words[1], "stream");
    long amount = atol(words[4]);
    int peer = socket(AF_INET, datagram ? SOCK_DGRAM : SOCK_STREAM, 0);
    if (!stream) {
        struct timeval limit = {amount / 1000, amount % 1000 * 1000};
        setsockopt(peer, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
        setsockopt(peer, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    }
    if (connect(peer, (struct sockaddr *)&address, sizeof address)) err(1, "connect");
    if (is_train) train(peer, amount);
    double start = now_ms();
    for (uint64_t sent = 0, total = stream ? amount * 1000000 : datagram; sent < total;) {
        ssize_t length = write(peer, pattern + sent % PERIOD, total - sent < BLOCK ? total - sent : BLOCK);
        if (length < 0) err(1, "write");
        sent += length;
    }
    if (!datagram) shutdown(peer, SHUT_WR);
    if (read(peer, block, BLOCK - 1) <= 0) errx(1, "no answer");
    printf("%s in ms %.2f\n", block, now_ms() - start);
}
