/* Preloaded into `causeway run`, `resume` or `agent`. While the link `armed` exists in $STUMBLE_IN, it names each call on a job's
 * hidden directory, or on the agent's images, in the file `calls` there, with all numbers left out. `armed` holds a fault and a call's
 * name. The first such call fails, kills the process or stops it. */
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

static char armed[PATH_MAX], calls[PATH_MAX];
static int is_agent;

__attribute__((constructor)) static void prepare(int count, char **words) {
    snprintf(armed, sizeof armed, "%s/armed", getenv("STUMBLE_IN"));
    snprintf(calls, sizeof calls, "%s/calls", getenv("STUMBLE_IN"));
    is_agent = count > 1 && !strcmp(words[1], "agent");
    /* Ranks get the environment of `run`, and keepers that of their agent. */
    if (is_agent || (count > 1 && !strcmp(words[1], "run"))) unsetenv("LD_PRELOAD");
}

static char *find_top(char *path) {
    if (!is_agent) return strstr(path, ".causeway-job-");
    return strstr(path, "state/images") ?: strstr(path, "state/shelf") ?: strstr(path, "state/causeway-shipped");
}

/* The path follows the descriptor's, if there is one. */
static int fails(const char *call, int descriptor, const char *path) {
    char link[64], real[2 * PATH_MAX] = "", name[2 * PATH_MAX], order[256] = "";
    int length = 0;
    if (readlink(armed, order, sizeof order - 1) < 0) return 0;
    char *chosen = order, *how = strsep(&chosen, ":");
    sscanf(path, "/proc/self/fd/%d%n", &descriptor, &length);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (descriptor >= 0 && readlink(link, real, PATH_MAX) < 0) return 0;
    char *rest = find_top(strcat(real, path + length));
    if (!rest) return 0;
    char *end = stpcpy(stpcpy(name, call), " ");
    /* Of each part, only the letters at its start are the same in every job. */
    for (int depth = 0; depth < 2 - is_agent && (rest = strchr(rest, '/')); depth++)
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
int symlink(const char *text, const char *path) { PASS(symlink, -1, path, text, path); }
int linkat(int in, const char *from, int into, const char *to, int how) { PASS(linkat, -1, to, in, from, into, to, how); }
int rename(const char *from, const char *to) { PASS(rename, -1, from, from, to); }

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    mode_t mode = va_arg(more, mode_t);
    va_end(more);
    if (flags & O_CREAT) PASS(open64, -1, path, path, flags, mode);
    /* An agent removes an image that it takes for damaged. */
    return is_agent && fails("read", -1, path) ? -1 : REAL(open64)(path, flags, mode);
}
