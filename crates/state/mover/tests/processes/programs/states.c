/* Enters the states that its arguments name, and checks that each still holds at the end. One that this kernel or user
   cannot enter is left out, and named in the file `lacking`. */
#include "check.h"
#include <dirent.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

enum { PAGE = 4096, MSEAL = 462, GUARD_INSTALL = 102, SET_MDWE = 65, GET_MDWE, SET_MERGE, GET_MERGE };

static char *fresh(size_t bytes, int sharing) { return mmap(NULL, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0); }
static int faults(const char *page) { return access(page, F_OK) && errno == EFAULT; }
static int ask(int what) { return prctl(what, 0L, 0L, 0L, 0L); }
static int tell(int what, long first, long second) { return !prctl(what, first, second, 0L, 0L); }

/* Each of these enters its state if it is `early`, and says whether that holds. */

static int guard(int early) {
    static char *pages;
    if (early) {
        memset(pages = fresh(201 * PAGE, MAP_PRIVATE), 1, 201 * PAGE);
        for (int at = 1; at < 201; at += 2) madvise(pages + at * PAGE, PAGE, GUARD_INSTALL);
        /* A new copy can install none in locked memory, as on an older kernel. */
        mlock2(pages, 3 * PAGE, MLOCK_ONFAULT);
    }
    for (int at = 0; at < 201; at++)
        if (at % 2 ? !faults(pages + at * PAGE) : pages[at * PAGE] != 1) return 0;
    return 1;
}

static int seal(int early) {
    static char *page;
    if (early) syscall(MSEAL, page = fresh(PAGE, MAP_PRIVATE), PAGE, 0L);
    return mprotect(page, PAGE, PROT_READ) != 0;
}

static int future_locks(int early) {
    if (early) mlockall(MCL_FUTURE | MCL_ONFAULT);
    unsigned char is_there;
    char *page = fresh(PAGE, MAP_PRIVATE);
    return !mincore(page, PAGE, &is_there) && !is_there && madvise(page, PAGE, MADV_DONTNEED);
}

static int no_new_code(int early) { return early ? tell(SET_MDWE, 1, 0) : ask(GET_MDWE) == 1; }
static int merging(int early) { return early ? tell(SET_MERGE, 1, 0) : ask(GET_MERGE) == 1; }
static int keeping(int early) { return early ? tell(PR_SET_KEEPCAPS, 1, 0) : ask(PR_GET_KEEPCAPS) == 1; }
static int no_privileges(int early) { return early ? !ask(PR_GET_SECCOMP) && tell(PR_SET_NO_NEW_PRIVS, 1, 0) : ask(PR_GET_NO_NEW_PRIVS) == 1; }
static int bad_memory(int early) { return early ? tell(PR_MCE_KILL, PR_MCE_KILL_SET, PR_MCE_KILL_EARLY) : ask(PR_MCE_KILL_GET) == PR_MCE_KILL_EARLY; }

static int speculation(int early) {
    return early ? tell(PR_SET_SPECULATION_CTRL, PR_SPEC_STORE_BYPASS, PR_SPEC_DISABLE) : ask(PR_GET_SPECULATION_CTRL) & PR_SPEC_DISABLE;
}

static int death_signal(int early) {
    int signal;
    return early ? tell(PR_SET_PDEATHSIG, SIGHUP, 0) : !prctl(PR_GET_PDEATHSIG, &signal) && signal == SIGHUP;
}

static int core_filter(int early) {
    char text[9] = "";
    int file = open("/proc/self/coredump_filter", O_RDWR);
    int holds = early ? write(file, "0x15", 4) == 4 : read(file, text, 8) == 8 && !strcmp(text, "00000015");
    return close(file), holds;
}

static int small_files(int early) {
    static char *field;
    struct rlimit limit = {1 << 20, 1 << 20};
    if (early) (field = fresh(4 << 20, MAP_SHARED))[3 << 20] = 1, setrlimit(RLIMIT_FSIZE, &limit);
    return !getrlimit(RLIMIT_FSIZE, &limit) && limit.rlim_max == 1 << 20 && field[3 << 20] == 1;
}

static int packets(int early) {
    static int ends[2];
    char got[16];
    if (early) return !pipe2(ends, O_DIRECT) && write(ends[1], "one", 3) == 3 && write(ends[1], "2", 1) == 1;
    return write(ends[1], "three", 5) == 5 && write(ends[1], "four", 4) == 4 && read(ends[0], got, 16) == 3 &&
           read(ends[0], got, 16) == 1 && read(ends[0], got, 16) == 5 && !memcmp(got, "three", 5);
}

static int full_pipe(int early) {
    static int ends[2];
    static char bytes[2 * PAGE];
    if (early) return !pipe(ends) && fcntl(ends[1], F_SETPIPE_SZ, 2 * PAGE) > 0 && write(ends[1], bytes, 2 * PAGE) == 2 * PAGE;
    return read(ends[0], bytes, 1) == 1 && read(ends[0], bytes, 2 * PAGE) == 2 * PAGE - 1;
}

static int owner(int early) {
    static int ends[2];
    if (early) CHECK(!pipe(ends) && !fcntl(ends[0], F_SETSIG, SIGUSR1) && !fcntl(ends[0], F_SETOWN, getpid()));
    return fcntl(ends[0], F_GETSIG) == SIGUSR1 && fcntl(ends[0], F_GETOWN) == getpid();
}

static int output_size(int early) { return fcntl(1, early ? F_SETPIPE_SZ : F_GETPIPE_SZ, PAGE) == PAGE; }

static int socket_options(int early) {
    static int pair[2];
    const int names[] = {SO_TIMESTAMP, SO_KEEPALIVE, SO_OOBINLINE};
    if (early) CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, pair));
    for (int at = 0, on = 1; at < 3; at++) {
        if (early) CHECK(!setsockopt(pair[0], SOL_SOCKET, names[at], &on, sizeof on));
        if (getsockopt(pair[0], SOL_SOCKET, names[at], &on, &(socklen_t){sizeof on}) || !on) return 0;
    }
    return 1;
}

/* These cannot move. */

static int map_and_close(int file) { return mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0) != MAP_FAILED && !close(file); }
static int table(void) { return close(creat("table", 0666)), truncate("table", 1) ? -1 : open("table", O_RDONLY); }

static int mapped_flock(int early) {
    int file = table();
    return !flock(file, LOCK_SH) && map_and_close(file);
}

static int mapped_record_lock(int early) {
    int file = table();
    return !fcntl(file, F_OFD_SETLK, &(struct flock){F_RDLCK}) && map_and_close(file);
}

static int places(int early) {
    DIR *listing = opendir(".");
    while (readdir(listing)) telldir(listing);
    return 1;
}

static int undumpable(int early) { return tell(PR_SET_DUMPABLE, 0, 0); }

static int sandbox(int early) {
    int rules = syscall(SYS_landlock_create_ruleset, &(uint64_t){1 << 5}, 8L, 0L);
    return rules >= 0 && tell(PR_SET_NO_NEW_PRIVS, 1, 0) && !syscall(SYS_landlock_restrict_self, rules, 0L) && !close(rules);
}

/* The program acts as its own wrapper. */
static int inherited_sandbox(int early) {
    if (sandbox(early)) CHECK(!setenv("LD_PRELOAD", "./libmovable.so", 1) && !execl("states", "states", NULL));
    return 0;
}

static int directory(int early) { return !unshare(CLONE_FS) && !chdir("/"); }
static int descriptors(int early) { return !unshare(CLONE_FILES); }

static int filter(int early) {
    struct sock_fprog filter = {1, &(struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    return tell(PR_SET_NO_NEW_PRIVS, 1, 0) && tell(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, (long)&filter);
}

#define STATE(name) {#name, name}
static struct state {
    const char *name;
    int (*holds)(int early);
    _Atomic int is_entered, is_tried;
} states[] = {
    STATE(guard), STATE(seal), STATE(future_locks), STATE(no_new_code), STATE(merging), STATE(keeping), STATE(no_privileges),
    STATE(bad_memory), STATE(speculation), STATE(death_signal), STATE(core_filter), STATE(small_files), STATE(packets),
    STATE(full_pipe), STATE(owner), STATE(output_size), STATE(socket_options), STATE(mapped_flock), STATE(mapped_record_lock),
    STATE(places), STATE(undumpable), STATE(sandbox), STATE(inherited_sandbox), STATE(directory), STATE(descriptors), STATE(filter), {0},
};

static void enter(struct state *state) { state->is_entered = state->holds(1), state->is_tried = 1; }

static void *enter_and_stay(void *state) {
    for (enter(state);;) pause();
}

int main(int count, char **arguments) {
    for (int at = 1; at < count; at++) {
        int is_threads = !strncmp(arguments[at], "thread:", 7);
        struct state *state = states;
        while (strcmp(state->name, arguments[at] + 7 * is_threads)) CHECK((++state)->name);
        if (is_threads) CHECK(!pthread_create(&(pthread_t){0}, NULL, enter_and_stay, state));
        else enter(state);
        while (!state->is_tried) usleep(1000);
        if (!state->is_entered) {
            int file = open("lacking", O_WRONLY | O_CREAT | O_APPEND, 0666);
            dprintf(file, "%s\n", state->name), close(file);
        }
    }
    for (say("ready"); running();) usleep(1000);
    for (struct state *state = states; state->name; state++)
        if (state->is_entered && !state->holds(0)) say(state->name);
    say("ok");
}
