/* Preloaded into `causeway run` or `resume`. While the file `armed` exists in $STUMBLE_IN, it names each call that changes a
 * job's hidden directory in the file `calls` there, with all numbers left out. The first call named $STUMBLE_AT fails, kills
 * the process or stops it, as $STUMBLE_HOW says. */
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char armed[PATH_MAX], calls[PATH_MAX], *chosen, *how;

__attribute__((constructor)) static void prepare(int count, char **words) {
    snprintf(armed, sizeof armed, "%s/armed", getenv("STUMBLE_IN"));
    snprintf(calls, sizeof calls, "%s/calls", getenv("STUMBLE_IN"));
    chosen = strdup(getenv("STUMBLE_AT")), how = strdup(getenv("STUMBLE_HOW"));
    /* Ranks get the environment of `run`. */
    if (count > 1 && !strcmp(words[1], "run")) unsetenv("LD_PRELOAD");
}

/* The path follows the descriptor's, if there is one. */
static int fails(const char *call, int descriptor, const char *path) {
    char link[64], real[2 * PATH_MAX] = "", name[2 * PATH_MAX];
    int length = 0;
    if (access(armed, F_OK)) return 0;
    sscanf(path, "/proc/self/fd/%d%n", &descriptor, &length);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (descriptor >= 0 && readlink(link, real, PATH_MAX) < 0) return 0;
    char *rest = strstr(strcat(real, path + length), ".causeway-job-");
    if (!rest) return 0;
    char *end = stpcpy(stpcpy(name, call), " ");
    /* Of each part, only the letters at its start are the same in every job. */
    for (int depth = 0; depth < 2 && (rest = strchr(rest, '/')); depth++)
        for (*end++ = *rest++; isalpha(*rest);) *end++ = *rest++;
    *end = 0;
    FILE *list = fopen(calls, "a");
    fprintf(list, "%s\n", name), fclose(list);
    if (strcmp(name, chosen) || remove(armed)) return 0;
    if (!strcmp(how, "fail")) return errno = EIO;
    kill(getpid(), strcmp(how, "kill") ? SIGSTOP : SIGKILL);
    return 0;
}

#define REAL(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))
#define PASS(call, descriptor, path, ...) return fails(#call, descriptor, path) ? -1 : REAL(call)(__VA_ARGS__)

int fsync(int file) { PASS(fsync, file, "", file); }
int fdatasync(int file) { PASS(fdatasync, file, "", file); }
ssize_t write(int file, const void *bytes, size_t count) { PASS(write, file, "", file, bytes, count); }
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) { PASS(pwrite64, file, "", file, bytes, count, at); }
int mkdir(const char *path, mode_t mode) { PASS(mkdir, -1, path, path, mode); }
int rmdir(const char *path) { PASS(rmdir, -1, path, path); }
int unlink(const char *path) { PASS(unlink, -1, path, path); }
int rename(const char *from, const char *to) { PASS(rename, -1, from, from, to); }

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    mode_t mode = va_arg(more, mode_t);
    va_end(more);
    if (!(flags & O_CREAT)) return REAL(open64)(path, flags, mode);
    PASS(open64, -1, path, path, flags, mode);
}
