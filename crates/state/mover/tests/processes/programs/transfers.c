/* Blocking transfers that are far larger than their pipes and sockets. Each must be whole, and its bytes in order. */
#include "check.h"
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/uio.h>

enum { KINDS = 6, FIRST_SOCKET = 4, BYTES = 1 << 20 };
static unsigned char pattern[BYTES];

static void *drain(void *end) {
    unsigned char part[20000];
    for (long got, at = 0; (got = read((long)end, part, sizeof part)) != 0; usleep(2000)) {
        CHECK(got > 0);
        for (long next = 0; next < got; next++) CHECK(part[next] == pattern[at++ % BYTES]);
    }
    return NULL;
}

static void *receive(void *end) {
    unsigned char *room = malloc(BYTES);
    struct iovec parts[] = {{room, BYTES / 3}, {room + BYTES / 3, BYTES - BYTES / 3}, {NULL, 0}};
    for (int turn = 0;; turn++) {
        memset(room, 0, BYTES);
        struct msghdr message = {.msg_iov = parts, .msg_iovlen = 3};
        long got = turn % 2 ? recv((long)end, room, BYTES, MSG_WAITALL) : recvmsg((long)end, &message, MSG_WAITALL);
        if (got == 0) return NULL;
        CHECK(got == BYTES && memcmp(room, pattern, BYTES) == 0);
    }
}

static void *transfer(void *kind) {
    int ends[2], noise = open("/dev/urandom", O_RDONLY);
    pthread_t reader;
    CHECK(((long)kind < FIRST_SOCKET ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) == 0);
    pthread_create(&reader, NULL, (long)kind == 5 ? receive : drain, (void *)(long)ends[0]);
    struct iovec parts[] = {{pattern, 100}, {pattern + 100, BYTES / 2}, {NULL, 0}, {pattern + 100 + BYTES / 2, BYTES / 2 - 100}};
    char *room = malloc(BYTES);
    while (running()) switch ((long)kind) {
        case 0: CHECK(write(ends[1], pattern, BYTES) == BYTES); break;
        case 1: CHECK(writev(ends[1], parts, 4) == BYTES); break;
        case 2: CHECK(read(noise, room, BYTES) == BYTES); break;
        case 3: CHECK(getrandom(room, BYTES, 0) == BYTES); break;
        case 4: CHECK(sendmsg(ends[1], &(struct msghdr){.msg_iov = parts, .msg_iovlen = 4}, 0) == BYTES); break;
        case 5:
            for (int at = 0; at < BYTES; at += BYTES / 16, usleep(2000)) CHECK(write(ends[1], pattern + at, BYTES / 16) == BYTES / 16);
    }
    close(ends[1]);
    pthread_join(reader, NULL);
    return NULL;
}

int main(void) {
    pthread_t threads[KINDS];
    for (int at = 0; at < BYTES; at++) pattern[at] = at % 251;
    for (long kind = 0; kind < KINDS; kind++) pthread_create(&threads[kind], NULL, transfer, (void *)kind);
    say("ready");
    for (int kind = 0; kind < KINDS; kind++) pthread_join(threads[kind], NULL);
    say("ok");
}
