/* What the programs of this suite share. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(condition)                                                    \
    do {                                                                    \
        if (!(condition)) {                                                 \
            fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #condition); \
            MPI_Abort(MPI_COMM_WORLD, 1);                                   \
        }                                                                   \
    } while (0)

static int rank, size;

static inline void start(int level) {
    int provided;
    MPI_Init_thread(NULL, NULL, level, &provided);
    CHECK(provided >= level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    setvbuf(stdout, NULL, _IOLBF, 0);
}

static inline unsigned char byte_at(size_t at, int seed) { return at / 251 + at + 7 * seed; }

static inline void fill(unsigned char *bytes, size_t length, int seed) {
    for (size_t at = 0; at < length; at++) bytes[at] = byte_at(at, seed);
}

static inline int is_filled(const unsigned char *bytes, size_t length, int seed) {
    for (size_t at = 0; at < length; at++)
        if (bytes[at] != byte_at(at, seed)) return 0;
    return 1;
}

/* Waits without calling MPI. */
static inline void await_file(const char *name) {
    while (access(name, F_OK) != 0) usleep(10000);
}

/* A field of /proc/self/status. */
static inline long status_field(const char *name) {
    char line[256];
    long value = -1;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status))
        if (strncmp(line, name, strlen(name)) == 0) value = atol(line + strlen(name) + 1);
    fclose(status);
    return value;
}
