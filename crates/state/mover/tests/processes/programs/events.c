/* An event loop over a timer, signals and a pair of sockets, and such descriptors that lie idle with something in them. */
#include "check.h"
#include <poll.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

enum { PERIOD_NANOSECONDS = 2000000, BACKLOG = 100000, CROWD = 200, GAP_NANOSECONDS = 100000 };

static int start_timer(long interval, long first) {
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    CHECK(timerfd_settime(timer, 0, &(struct itimerspec){{0, interval}, {0, first}}, NULL) == 0);
    return timer;
}

static void watch(int poll, int file, int events) {
    CHECK(epoll_ctl(poll, EPOLL_CTL_ADD, file, &(struct epoll_event){events, {.u64 = 1ul << 40 | file}}) == 0);
}

/* The timer's count of periods may lag the clock by the moment between two readings, once in each move. */
static void check_ticks(uint64_t ticks, double earliest, double latest) {
    if (keeps_ids()) CHECK(ticks > earliest * 1e9 / PERIOD_NANOSECONDS - 100 && ticks <= latest * 1e9 / PERIOD_NANOSECONDS);
}

/* Without namespaces a move changes the pid, so there none may come between the two calls. */
static int signal_self(int value) {
    uint64_t held = keeps_ids() ? 0 : ~0ul, old;
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &held, &old, sizeof old);
    int result = sigqueue(getpid(), SIGRTMIN, (union sigval){value});
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &old, NULL, sizeof old);
    return result;
}

int main(void) {
    static char bytes[BACKLOG], again[BACKLOG];
    int outer = epoll_create1(EPOLL_CLOEXEC), inner = epoll_create1(0), wake[2], full[2], orphan[2], messages[2];
    sigset_t wanted;
    sigemptyset(&wanted), sigaddset(&wanted, SIGRTMIN), sigprocmask(SIG_BLOCK, &wanted, NULL);
    double before = seconds();
    int ticking = start_timer(PERIOD_NANOSECONDS, PERIOD_NANOSECONDS), unread = start_timer(PERIOD_NANOSECONDS, PERIOD_NANOSECONDS);
    double after = seconds();
    int once = start_timer(0, 1), signals = signalfd(-1, &wanted, 0);
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, wake) && !socketpair(AF_UNIX, SOCK_STREAM, 0, full));
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, orphan) && !socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, messages));
    watch(outer, inner, EPOLLIN), watch(outer, ticking, EPOLLIN), watch(inner, signals, EPOLLIN), watch(inner, wake[1], EPOLLIN);

    for (int at = 0; at < BACKLOG; at++) bytes[at] = at % 251;
    CHECK(write(full[0], bytes, BACKLOG) == BACKLOG && write(full[1], "back", 4) == 4 && shutdown(full[0], SHUT_WR) == 0);
    CHECK(write(orphan[0], "last", 4) == 4 && close(orphan[0]) == 0);
    struct timeval patience = {7, 0};
    CHECK(!setsockopt(messages[1], SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience));
    CHECK(!setsockopt(messages[0], SOL_SOCKET, SO_SNDBUF, &(int){10000}, sizeof(int)));

    /* So many that some stop finds one in the moment when it is due, and has not fired. */
    int crowd[CROWD];
    for (int at = 0; at < CROWD; at++) crowd[at] = start_timer(CROWD * GAP_NANOSECONDS, 1 + at * 77 % CROWD * GAP_NANOSECONDS);

    uint64_t ticks = 0, count;
    int sent = 0, woken = 0, signalled = 0;
    struct epoll_event event;
    struct signalfd_siginfo info;
    for (say("ready"); running() || signalled < sent;) {
        CHECK(epoll_wait(outer, &event, 1, -1) == 1 && event.data.u64 >> 40 == 1);
        if ((int)event.data.u64 == ticking) {
            CHECK(read(ticking, &count, 8) == 8);
            ticks += count;
            for (int at = 0; at < CROWD; at++) CHECK(read(crowd[at], &count, 8) == 8 || errno == EAGAIN);
            if (signalled == sent) CHECK(write(wake[0], &(int){++sent}, 4) == 4);
        } else if (epoll_wait(inner, &event, 1, 0) == 1 && (int)event.data.u64 == signals) {
            CHECK(read(signals, &info, sizeof info) == sizeof info && info.ssi_int == ++signalled);
        } else {
            CHECK(read(wake[1], &woken, 4) == 4 && woken == sent && !signal_self(woken));
        }
    }
    double earliest = seconds() - after;
    if (read(ticking, &count, 8) == 8) ticks += count;
    CHECK(read(unread, &count, 8) == 8);
    check_ticks(ticks, earliest, seconds() - before), check_ticks(count, earliest, seconds() - before);
    CHECK(read(once, &count, 8) == 8 && count == 1 && read(once, &count, 8) < 0);

    for (int at = 0; at < 2 * CROWD; at++)
        CHECK(poll(&(struct pollfd){crowd[at % CROWD], POLLIN}, 1, 60000) == 1 && read(crowd[at % CROWD], &count, 8) == 8);

    CHECK(recv(full[1], again, BACKLOG, MSG_WAITALL) == BACKLOG && !memcmp(bytes, again, BACKLOG) && !read(full[1], again, 1));
    CHECK(write(full[1], "!", 1) == 1 && read(full[0], again, 9) == 5 && !memcmp(again, "back!", 5));
    CHECK(read(orphan[1], again, 9) == 4 && read(orphan[1], again, 9) == 0);
    CHECK(write(messages[0], "a", 1) == 1 && write(messages[0], "b", 1) == 1 && read(messages[1], again, 9) == 1);
    int size;
    CHECK(!getsockopt(messages[1], SOL_SOCKET, SO_RCVTIMEO, &patience, &(socklen_t){sizeof patience}) && patience.tv_sec == 7);
    CHECK(!getsockopt(messages[0], SOL_SOCKET, SO_SNDBUF, &size, &(socklen_t){sizeof size}) && size == 20000);
    CHECK(fcntl(outer, F_GETFD) == FD_CLOEXEC && fcntl(messages[1], F_GETFD) == FD_CLOEXEC && fcntl(inner, F_GETFD) == 0);
    CHECK(fcntl(wake[1], F_GETFL) & O_NONBLOCK && !(fcntl(full[1], F_GETFL) & O_NONBLOCK));
    say("ok");
}
