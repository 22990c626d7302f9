/* What the C examples share: options, checks, and the decision to end. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition, ...)                                      \
    do {                                                           \
        if (!(condition)) {                                        \
            char cause[512];                                       \
            snprintf(cause, sizeof cause, __VA_ARGS__);            \
            fprintf(stderr, "%s: FAILED: %s\n", __FILE__, cause);  \
            MPI_Abort(MPI_COMM_WORLD, 1);                          \
        }                                                          \
    } while (0)

/* An option sets either a number or a text. A list of them ends with an empty one. */
typedef struct {
    const char *name, *help;
    double *number;
    const char **text;
} Option;

static inline void read_options(int count, char **words, const Option *options) {
    for (int at = 1; at < count; at += 2) {
        const Option *option = options;
        while (option->name && strcmp(option->name, words[at])) option++;
        int good = option->name && at + 1 < count;
        if (good && option->text) *option->text = words[at + 1];
        if (good && option->number) {
            char *end;
            *option->number = strtod(words[at + 1], &end);
            good = end != words[at + 1] && !*end && *option->number >= 0;
        }
        for (option = options; !good && option->name; option++)
            fprintf(stderr, "  %-12s %s\n", option->name, option->help);
        CHECK(good, "bad option or value: %s", words[at]);
    }
}

/* When a run ends: at the first of these that is given, or else after a default. */
typedef struct {
    double steps, seconds;
    const char *stop_file;
    double polled;
} Ending;

#define ENDING_OPTIONS(ending)                                                  \
    {"--seconds", "S     end after S seconds", &(ending).seconds, NULL},        \
    {"--stop-file", "FILE  end once FILE exists", NULL, &(ending).stop_file}

static inline int stop_file_exists(Ending *ending, double seconds) {
    if (!ending->stop_file || seconds - ending->polled < 0.5) return 0;
    ending->polled = seconds;
    return access(ending->stop_file, F_OK) == 0;
}

static inline int should_end(Ending *ending, long step, double seconds) {
    if (!ending->steps && !ending->seconds && !ending->stop_file) return step >= 100;
    return (ending->steps && step >= ending->steps) || (ending->seconds && seconds >= ending->seconds) ||
           stop_file_exists(ending, seconds);
}

/* The finaliser of SplitMix64: a different, random-looking word for each word. */
static inline uint64_t mix(uint64_t word) {
    word = (word + 0x9e3779b97f4a7c15u);
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9u;
    word = (word ^ word >> 27) * 0x94d049bb133111ebu;
    return word ^ word >> 31;
}

static inline void *allocate(size_t count, size_t bytes) {
    void *memory = calloc(count ? count : 1, bytes);
    CHECK(memory, "out of memory");
    return memory;
}

static inline void pause_for(double seconds) {
    struct timespec time = {(time_t)seconds, (long)((seconds - (time_t)seconds) * 1e9)};
    if (seconds > 0) nanosleep(&time, NULL);
}
