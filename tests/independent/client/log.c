/* Each record is one write, so that a client that is killed loses none. The lab's hosts share a wall clock. */
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "causeway.h"
#include "client.h"

int me;
static int descriptor;

void open_log(const char *folder) {
    for (;; me++) {
        char path[4096];
        snprintf(path, sizeof path, "%s/%d.log", folder, me);
        descriptor = open(path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0644);
        if (descriptor >= 0) return;
        if (errno != EEXIST) perror(path), exit(70);
    }
}

double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

uint32_t salt(void) { return mix(now() * 1e6); }

/* The time is read before the host, so a record never shows a host that the client had left by then. */
void record(const char *format, ...) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static long number;
    pthread_mutex_lock(&lock);
    char line[8192], host[MPI_MAX_PROCESSOR_NAME];
    double time = now();
    causeway_node(host, &(int){0});
    int length = sprintf(line, "%ld %.6f %s ", number++, time, host);
    va_list arguments;
    va_start(arguments, format);
    length += vsnprintf(line + length, sizeof line - length - 1, format, arguments);
    va_end(arguments);
    line[length++] = '\n';
    if (write(descriptor, line, length) != length) perror("the log"), _exit(70);
    pthread_mutex_unlock(&lock);
}

int class_of(int code) {
    int class;
    MPI_Error_class(code, &class);
    return class;
}

int succeeded(const char *call, int code) {
    if (code != MPI_SUCCESS) record("failed %s %d %d", call, class_of(code), world.step);
    return code == MPI_SUCCESS;
}

void require(int is_well, const char *call) {
    if (!is_well) record("errno %s %d", call, errno);
}

uint64_t mix(uint64_t value) {
    value = (value + 1) * 0x9e3779b97f4a7c15;
    value = (value ^ value >> 31) * 0xbf58476d1ce4e5b9;
    return value ^ value >> 29;
}

unsigned draw(unsigned bound) {
    static _Atomic uint64_t draws;
    return mix((uint64_t)me << 40 | draws++) % bound;
}

void fill(void *bytes, size_t length, uint64_t seed) {
    for (size_t at = 0; at < length; at += 8) {
        uint64_t word = mix(seed << 32 | at);
        memcpy((char *)bytes + at, &word, length - at < 8 ? length - at : 8);
    }
}

uint32_t digest(const void *bytes, size_t length) {
    uint64_t sum = length;
    for (size_t at = 0; at < length; at += 8) {
        uint64_t word = 0;
        memcpy(&word, (const char *)bytes + at, length - at < 8 ? length - at : 8);
        sum = mix(sum ^ word);
    }
    return sum;
}
