/* Takes hold of one thing that cannot move. */
#include "check.h"
#include <dirent.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static pthread_barrier_t started;

/* Binding these at their first call would take more stack than is left. */
__attribute__((noplt)) int pause(void), pthread_barrier_wait(pthread_barrier_t *);

static void *fill_stack(void *unused) {
    volatile char used[stack_left() - 2000];
    used[0] = 1;
    for (pthread_barrier_wait(&started);;) pause();
}

/* Keeps a pipe's reading end. Its writer is no child, and lives until that end closes. */
static void start_writer(void) {
    int ends[2];
    CHECK(pipe(ends) == 0);
    if (fork() == 0) {
        if (fork() == 0) close(ends[0]), poll(&(struct pollfd){ends[1]}, 1, -1);
        _exit(0);
    }
    CHECK(wait(NULL) > 0 && close(ends[1]) == 0);
}

/* Makes a pipe, and an epoll that watches its writing end. */
static int watch(int events, int *ends) {
    int poll = epoll_create1(0);
    CHECK(pipe(ends) == 0 && epoll_ctl(poll, EPOLL_CTL_ADD, ends[1], &(struct epoll_event){events}) == 0);
    return poll;
}

static void make_semaphore(const char *name) { CHECK(sem_open(name, O_CREAT | O_EXCL, 0600, 1) != SEM_FAILED); }

/* Leaves a process that is no child, and that never touches what it has inherited. It lives as long as this one. */
static void start_heir(void) {
    int own = syscall(SYS_pidfd_open, getpid(), 0);
    if (fork() == 0) {
        if (fork() == 0) poll(&(struct pollfd){own, POLLIN}, 1, -1);
        _exit(0);
    }
    CHECK(wait(NULL) > 0 && close(own) == 0);
}

int main(int count, char **arguments) {
    const char *obstacle = arguments[1];
    int ends[2];
    char name[32];
    sprintf(name, "/causeway-test-%d", getpid());
    if (!strcmp(obstacle, "socket")) CHECK(socket(AF_NETLINK, SOCK_DGRAM, 0) >= 0);
    if (!strcmp(obstacle, "child")) CHECK(popen("exec cat", "w"));
    if (!strcmp(obstacle, "pipe")) CHECK(pipe(ends) == 0 && close(ends[0]) == 0);
    if (!strcmp(obstacle, "feed")) start_writer();
    if (!strcmp(obstacle, "async")) CHECK(pipe(ends) == 0 && fcntl(ends[0], F_SETFL, O_ASYNC) == 0);
    if (!strcmp(obstacle, "inotify")) CHECK(inotify_init() >= 0);
    if (!strcmp(obstacle, "epoll")) watch(EPOLLIN, ends), dup(ends[1]), close(ends[1]);
    if (!strcmp(obstacle, "shot")) CHECK(epoll_wait(watch(EPOLLOUT | EPOLLONESHOT, ends), &(struct epoll_event){0}, 1, -1) == 1);
    if (!strcmp(obstacle, "half")) socketpair(AF_UNIX, SOCK_STREAM, 0, ends), start_heir(), close(ends[0]);
    if (!strcmp(obstacle, "datagram")) CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) && write(ends[0], "", 0) == 0);
    if (!strcmp(obstacle, "lock")) CHECK(flock(open("locked", O_RDWR | O_CREAT, 0666), LOCK_EX) == 0);
    if (!strcmp(obstacle, "record")) CHECK(lockf(open("locked", O_RDWR | O_CREAT, 0666), F_LOCK, 0) == 0);
    if (!strcmp(obstacle, "memfd")) memfd_create("view", 0), start_heir();
    if (!strcmp(obstacle, "file")) mmap(NULL, 1, PROT_WRITE, MAP_SHARED, open("mapped", O_RDWR | O_CREAT, 0666), 0);
    if (!strcmp(obstacle, "seccomp")) {
        struct sock_fprog filter = {1, &(struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
        CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
    }
    if (!strcmp(obstacle, "stack")) {
        pthread_attr_t least;
        pthread_barrier_init(&started, NULL, 2);
        CHECK(!pthread_attr_init(&least) && !pthread_attr_setstacksize(&least, 16384));
        CHECK(!pthread_create(&(pthread_t){0}, &least, fill_stack, NULL));
        pthread_barrier_wait(&started);
    }
    if (!strcmp(obstacle, "listing")) CHECK(getdents64(dup2(open(".", O_RDONLY), 100), (char[64]){0}, 64) > 0);
    if (!strcmp(obstacle, "scratch")) CHECK(dup2(fileno(tmpfile()), 100) == 100);
    if (!strcmp(obstacle, "shared")) mmap(NULL, 1, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), start_heir();
    if (!strcmp(obstacle, "semaphore")) make_semaphore(name), sem_unlink(name), start_heir();
    if (!strcmp(obstacle, "named")) make_semaphore(name);
    if (!strcmp(obstacle, "linked")) CHECK(creat("old", 0666) >= 0 && !link("old", "new") && !unlink("old"));
    if (!strcmp(obstacle, "key")) CHECK(pkey_alloc(0, 0) > 0);
    if (!strcmp(obstacle, "proc")) CHECK(open("/proc/uptime", O_RDONLY) >= 0);
    for (say("ready"); running();) usleep(1000);
    if (!strcmp(obstacle, "named")) CHECK(sem_unlink(name) == 0);
    say("ok");
}
