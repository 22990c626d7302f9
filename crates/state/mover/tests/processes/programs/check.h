#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition)                                                                 \
    do {                                                                                 \
        if (!(condition)) {                                                              \
            fprintf(stderr, "%s:%d: %s (errno %d)\n", __FILE__, __LINE__, #condition, errno); \
            _exit(1);                                                                    \
        }                                                                                \
    } while (0)

static inline int running(void) { return access("stop", F_OK) != 0; }

/* Whether process ids and thread ids stay the same. */
static inline int keeps_ids(void) { return getenv("CAUSEWAY_NEW_IDS") == NULL; }

static inline void say(const char *line) {
    puts(line);
    fflush(stdout);
}

static inline double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static inline size_t stack_left(void) {
    pthread_attr_t attributes;
    void *bottom;
    size_t size;
    CHECK(!pthread_getattr_np(pthread_self(), &attributes) && !pthread_attr_getstack(&attributes, &bottom, &size));
    pthread_attr_destroy(&attributes);
    return (char *)__builtin_frame_address(0) - (char *)bottom;
}
