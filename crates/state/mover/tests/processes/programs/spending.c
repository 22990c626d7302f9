/* Every way to read processor time. None may go back, or run faster than the threads can. */
#include "check.h"
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/wait.h>

#define SPENT_FIRST 0.05

static atomic_int stopping;
static pthread_t threads[2];
static pthread_barrier_t together;
static double start;

static double read_clock(clockid_t clock) {
    struct timespec time;
    CHECK(clock_gettime(clock, &time) == 0 && time.tv_nsec >= 0 && time.tv_nsec < 1000000000);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static double read_usage(int who) {
    struct rusage usage;
    CHECK(getrusage(who, &usage) == 0 && usage.ru_utime.tv_usec >= 0 && usage.ru_utime.tv_usec < 1000000);
    return (1000000 * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

/* The user and system time in a `stat` file, in ticks. A stream reads it twice, and must see no less the second time. */
static long read_ticks(const char *path, int by_stream) {
    char line[1024] = "";
    long user, system, last = 0;
    FILE *stream = fopen(path, "r");
    for (int round = 0; round < 2; round++, rewind(stream), last = user + system) {
        CHECK(by_stream ? !!fgets(line, sizeof line, stream) : pread(fileno(stream), line, sizeof line - 1, 0) > 0);
        CHECK(sscanf(strrchr(line, ')'), ") %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system) == 2);
        CHECK(user + system >= last);
    }
    CHECK(!fclose(stream));
    return last;
}

static long read_start(void) {
    long ticks;
    FILE *stream = fopen("/proc/self/stat", "r");
    for (int field = 1; field < 22; field++) CHECK(fscanf(stream, "%*s") == 0);
    CHECK(fscanf(stream, "%ld", &ticks) == 1);
    CHECK(freopen("/proc/self/comm", "r", stream) && fgetc(stream) != EOF && !fclose(stream));
    return ticks;
}

static void spend(void) {
    while (read_clock(CLOCK_THREAD_CPUTIME_ID) < SPENT_FIRST) {}
}

static void *read_them_all(void *own) {
    spend();
    pthread_barrier_wait(&together);
    if (!own) say("ready");
    for (double last[11] = {0}; !stopping; stopping |= !running()) {
        clockid_t process, other;
        struct tms ticks;
        struct timespec raw;
        struct rusage raw_usage;
        times(&ticks);
        CHECK(!syscall(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, &raw) && !syscall(SYS_getrusage, RUSAGE_SELF, &raw_usage));
        CHECK(!clock_getcpuclockid(0, &process) && !pthread_getcpuclockid(threads[!own], &other));
        double now[11] = {
            (double)clock() / CLOCKS_PER_SEC, read_clock(CLOCK_PROCESS_CPUTIME_ID), read_clock(process),
            read_clock(CLOCK_THREAD_CPUTIME_ID), read_usage(RUSAGE_SELF), read_usage(RUSAGE_THREAD),
            read_usage(RUSAGE_CHILDREN), (ticks.tms_utime + ticks.tms_stime) / 100.0,
            raw.tv_sec + 1e-9 * raw.tv_nsec,
            (1000000 * (raw_usage.ru_utime.tv_sec + raw_usage.ru_stime.tv_sec) + raw_usage.ru_utime.tv_usec + raw_usage.ru_stime.tv_usec) / 1e6,
            /* A clock's id holds a thread's, which may change at any moment. */
            keeps_ids() ? read_clock(other) : SPENT_FIRST,
        };
        for (int at = 0; at < 11; at++) CHECK(now[at] >= last[at] && now[at] > SPENT_FIRST / 2);
        if (keeps_ids()) CHECK(now[0] < 3 * (seconds() - start) + 1 && now[3] < seconds() - start + 1);
        memcpy(last, now, sizeof now);
    }
    pthread_barrier_wait(&together);
    return NULL;
}

static void *start_at_zero(void *unused) {
    CHECK(read_clock(CLOCK_THREAD_CPUTIME_ID) < SPENT_FIRST);
    return NULL;
}

static void run_child(void) {
    int status;
    if (fork() == 0) {
        CHECK(read_clock(CLOCK_PROCESS_CPUTIME_ID) < SPENT_FIRST && read_usage(RUSAGE_CHILDREN) == 0);
        spend();
        _exit(0);
    }
    CHECK(wait(&status) > 0 && status == 0);
}

int main(void) {
    start = seconds();
    long first_start = read_start();
    run_child();
    pthread_barrier_init(&together, NULL, 2);
    threads[0] = pthread_self();
    CHECK(pthread_create(&threads[1], NULL, read_them_all, threads) == 0);
    read_them_all(NULL);
    CHECK(pthread_join(threads[1], NULL) == 0);
    CHECK(!keeps_ids() || read_start() == first_start);
    /* Each of the two times may be a tick off. */
    for (int way = 0; way < 4; way++) {
        int who = way & 2 ? RUSAGE_THREAD : RUSAGE_SELF;
        double before = read_usage(who), shown = read_ticks(way & 2 ? "/proc/thread-self/stat" : "/proc/self/stat", way & 1) / 100.0;
        CHECK(shown > before - 0.021 && shown < read_usage(who) + 0.021);
    }
    CHECK(pthread_create(&threads[1], NULL, start_at_zero, NULL) == 0 && pthread_join(threads[1], NULL) == 0);
    run_child();
    CHECK(read_usage(RUSAGE_CHILDREN) > 1.9 * SPENT_FIRST);
    say("ok");
}
