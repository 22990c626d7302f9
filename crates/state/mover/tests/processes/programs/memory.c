#include "check.h"
#include <dlfcn.h>
#include <fenv.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/stat.h>

enum { PAGE = 4096 };
static __thread int thread_local = 5;

static char *map(size_t length, int file) {
    int flags = MAP_PRIVATE | MAP_NORESERVE | (file < 0 ? MAP_ANONYMOUS : 0);
    char *start = mmap(NULL, length, PROT_READ | PROT_WRITE, flags, file, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

/* Maps four pages of a file that has two, and wipes the first. */
static char *map_file(const char *name, int deleted) {
    static char content[2 * PAGE];
    memset(content, 'f', sizeof content);
    int file = open(name, O_RDWR | O_CREAT, 0666);
    CHECK(write(file, content, sizeof content) == sizeof content);
    char *start = map(4 * PAGE, file);
    memset(start, 0, PAGE);
    close(file);
    if (deleted) unlink(name);
    return start;
}

static int descend(int depth) {
    volatile char frame[PAGE];
    frame[0] = 1;
    return depth == 0 ? 0 : descend(depth - 1) + frame[0];
}

static void *echo(void *value) { return value; }

int main(int count, char **arguments) {
    char *untouched = map(1 << 30, -1), *zeros = map(64 << 20, -1), *hidden = map(PAGE, -1);
    untouched[1 << 29] = 'u';
    memset(zeros, 0, 64 << 20);
    hidden[9] = 'h';
    mprotect(hidden, PAGE, PROT_NONE);
    char *files[] = {map_file("named", 0), map_file("deleted", 1)};
    uint64_t *noise = (uint64_t *)map(6 << 20, -1), state = 1;
    for (int at = 0; at < (6 << 20) / 8; at++) noise[at] = state = state * 6364136223846793005u + 1;
    fesetround(FE_UPWARD);
    umask(027);
    struct rlimit limit = {500, 600};
    CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    thread_local++;
    pid_t pid = getpid();

    double last = seconds();
    for (say("ready"); running();) {
        /* Most stops find this thread inside the vdso. */
        for (int round = 0; round < 10000; round++) {
            double now = seconds();
            CHECK(now >= last);
            last = now;
        }
        usleep(100);
    }

    CHECK(untouched[1 << 29] == 'u' && untouched[0] == 0 && zeros[12345] == 0);
    int ends[2];
    CHECK(pipe(ends) == 0 && write(ends[1], hidden, 1) == -1);
    CHECK(mprotect(hidden, PAGE, PROT_READ) == 0 && hidden[9] == 'h');
    for (int at = 0; at < 2; at++) CHECK(files[at][7] == 0 && files[at][PAGE + 7] == 'f');
    state = 1;
    for (int at = 0; at < (6 << 20) / 8; at++) CHECK(noise[at] == (state = state * 6364136223846793005u + 1));
    CHECK(fegetround() == FE_UPWARD && thread_local == 6 && umask(0) == 027);
    CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur == 500);
    char *old_break = sbrk(1 << 20);
    CHECK(old_break != (char *)-1 && (old_break[999999] = 1));
    CHECK(descend(1500) == 1500);
    CHECK(dlopen("libresolv.so.2", RTLD_NOW) != NULL && system("exit 3") == 3 << 8);
    pthread_t thread;
    void *result;
    CHECK(pthread_create(&thread, NULL, echo, ends) == 0 && pthread_join(thread, &result) == 0);
    CHECK(result == ends);
    char text[4096] = "";
    CHECK(read(open("/proc/self/cmdline", O_RDONLY), text, sizeof text) > 0 && !strcmp(text, arguments[0]));
    if (keeps_ids()) {
        CHECK(getpid() == pid);
        CHECK(readlink("/proc/self/exe", text, sizeof text) > 0 && !strcmp(text, arguments[0]));
    }
    say("ok");
}
