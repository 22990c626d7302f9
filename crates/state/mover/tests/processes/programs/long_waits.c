/* Waits with relative times, each far longer than the time between two stops. One more is cancelled. */
#include "check.h"
#include <linux/futex.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

/* The kernel itself ends all but the first few after SIGSTOP. */
enum { KINDS = 16, CONTINUED_KINDS = 7, SECONDS = 2 };

static char bulk[1 << 22];

/* One end of a pair, which gives up after so many seconds. */
static int timed_socket(int seconds, int *other) {
    int pair[2];
    struct timeval span = {seconds, 0};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
    CHECK(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &span, sizeof span) == 0);
    CHECK(setsockopt(pair[0], SOL_SOCKET, SO_SNDTIMEO, &span, sizeof span) == 0);
    *other = pair[1];
    return pair[0];
}

static void *answer_late(void *end) {
    CHECK(sleep(SECONDS) == 0 && write(*(int *)end, "late", 4) == 4);
    return NULL;
}

static void *wait_once(void *kind) {
    struct timespec span = {SECONDS, 0}, left;
    int word = 0, other, end = timed_socket((long)kind == 15 ? 100000 : SECONDS, &other);
    char text[8];
    sigset_t none;
    pthread_t helper;
    sigemptyset(&none);
    double start = seconds();
    switch ((long)kind) {
    case 0: CHECK(usleep(SECONDS * 1000000) == 0); break;
    case 1: CHECK(nanosleep(&span, &left) == 0); break;
    case 2: CHECK(poll(NULL, 0, SECONDS * 1000) == 0); break;
    case 3: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &span) == -1 && errno == ETIMEDOUT); break;
    case 4: CHECK(clock_nanosleep(CLOCK_MONOTONIC, 0, &span, NULL) == 0); break;
    case 5: CHECK(select(0, NULL, NULL, NULL, &(struct timeval){SECONDS, 0}) == 0); break;
    case 6: CHECK(ppoll(NULL, 0, &span, NULL) == 0); break;
    case 7: CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, SECONDS * 1000) == 0); break;
    case 8: CHECK(sigtimedwait(&none, NULL, &span) == -1 && errno == EAGAIN); break;
    case 9: CHECK(read(end, text, 1) == -1 && errno == EAGAIN); break;
    case 10: CHECK(readv(end, &(struct iovec){text, 1}, 1) == -1 && errno == EAGAIN); break;
    case 11: CHECK(write(other, "abc", 3) == 3 && recv(end, text, sizeof text, MSG_WAITALL) == 3); break;
    case 12: CHECK((word = write(end, bulk, sizeof bulk)) > 0 && word < sizeof bulk); break;
    case 13: CHECK((word = writev(end, (struct iovec[]){{bulk, sizeof bulk}, {bulk, 1}}, 2)) > 0 && word < sizeof bulk); break;
    case 14:
        /* A new copy's socket may have room for a little more. */
        while (send(end, bulk, sizeof bulk, MSG_DONTWAIT) > 0 || send(end, bulk, 1, 0) > 0) {}
        CHECK(errno == EAGAIN);
        break;
    case 15:
        CHECK(pthread_create(&helper, NULL, answer_late, &other) == 0);
        CHECK(read(end, text, sizeof text) == 4 && !memcmp(text, "late", 4) && pthread_join(helper, NULL) == 0);
    }
    CHECK(seconds() - start >= SECONDS && span.tv_sec == SECONDS);
    return NULL;
}

static void note(void *flag) { *(int *)flag = 1; }

static void *wait_for_cancellation(void *is_unwound) {
    pthread_cleanup_push(note, is_unwound);
    sleep(100000);
    pthread_cleanup_pop(0);
    return NULL;
}

int main(int count, char **arguments) {
    int kinds = count > 1 ? CONTINUED_KINDS : KINDS;
    pthread_t threads[KINDS], cancelled;
    int is_unwound = 0;
    pthread_create(&cancelled, NULL, wait_for_cancellation, &is_unwound);
    for (long kind = 0; kind < kinds; kind++) pthread_create(&threads[kind], NULL, wait_once, (void *)kind);
    say("ready");
    for (int kind = 0; kind < kinds; kind++) pthread_join(threads[kind], NULL);
    CHECK(mknod("woken", S_IFREG | 0644, 0) == 0);
    while (running()) usleep(1000);
    CHECK(pthread_cancel(cancelled) == 0 && pthread_join(cancelled, NULL) == 0 && is_unwound);
    say("ok");
}
