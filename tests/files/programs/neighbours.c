/* All ranks change names in one directory: neighbours overlap ROUND_TRIP_MS | race | descriptors | sandbox */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/landlock.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REQUIRE(holds) \
    ((holds) ? 0 : (fprintf(stderr, "rank %d, line %d: %s (%m)\n", rank, __LINE__, #holds), MPI_Abort(MPI_COMM_WORLD, 1)))

enum { RANKS_MAX = 16, ROUNDS = 40, EXCLUSIVE = O_WRONLY | O_CREAT | O_EXCL };

static int rank, size;

static int sum(int own) {
    MPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return own;
}

/* Calls that take turns end a round trip apart, so the last would end `size - 1` after the first. */
static void require_no_turns(double round_trip) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    double own = now.tv_sec + now.tv_nsec / 1e9, ends[RANKS_MAX];
    MPI_Allgather(&own, 1, MPI_DOUBLE, ends, 1, MPI_DOUBLE, MPI_COMM_WORLD);
    int later = 0;
    for (int other = 0; other < size; other++) later += ends[other] > own + round_trip * (size - 2);
    REQUIRE(later == 0);
}

static void overlap(double round_trip) {
    char draft[32], name[32];
    sprintf(draft, "draft.%d", rank), sprintf(name, "field.%d", rank);
    REQUIRE(close(open(draft, EXCLUSIVE, 0666)) == 0);
    require_no_turns(round_trip);
    REQUIRE(rename(draft, name) == 0);
    require_no_turns(round_trip);
    REQUIRE(access(draft, F_OK) == -1 && access(name, F_OK) == 0), sum(0);
    REQUIRE(unlink(name) == 0);
    require_no_turns(round_trip);
    REQUIRE(access(name, F_OK) == -1);
}

static int is_named(int file, const char *name) {
    char link[32], shown[PATH_MAX] = "", real[PATH_MAX];
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, shown, sizeof shown - 1) > 0 && realpath(name, real) && !strcmp(shown, real);
}

static void race(void) {
    char name[32], taken[32];
    struct stat status;
    for (int round = 0; round < ROUNDS; round++) {
        sprintf(name, "lock.%d", round), sprintf(taken, "taken.%d.%d", round, rank);
        int lock = open(name, EXCLUSIVE, 0666);
        REQUIRE(lock >= 0 ? close(lock) == 0 : errno == EEXIST);
        REQUIRE(sum(lock >= 0) == 1);
        int has_won = (round % 2 ? rename(name, taken) : unlink(name)) == 0;
        REQUIRE(has_won || errno == ENOENT);
        REQUIRE(sum(has_won) == 1 && access(name, F_OK) == -1);
        REQUIRE((access(taken, F_OK) == 0) == (has_won && round % 2));

        sprintf(name, "log.%d", round);
        int log = open(name, O_WRONLY | O_CREAT | O_APPEND, 0666);
        REQUIRE(write(log, "line\n", 5) == 5), sum(0);
        REQUIRE(is_named(log, name) && fstat(log, &status) == 0 && status.st_size == 5 * size && close(log) == 0);
    }
}

/* The rank at home shows that these checks hold for the kernel's own calls. */
static void descriptors(void) {
    char own[16], real[PATH_MAX];
    struct stat status;
    sprintf(own, "rank-%d", rank);
    REQUIRE(mkdir(own, 0777) == 0 && chdir(own) == 0 && mkdir("out", 0777) == 0);
    REQUIRE(realpath("out", real) && symlink(real, "linked") == 0);

    int lowest = dup(1);
    close(lowest), umask(027);
    int file = open("linked/a", O_RDWR | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0466);
    REQUIRE(file == lowest && fcntl(file, F_GETFD) == FD_CLOEXEC && is_named(file, "out/a"));
    REQUIRE((fcntl(file, F_GETFL) & (O_ACCMODE | O_APPEND | O_NOFOLLOW | O_NONBLOCK)) == (O_RDWR | O_APPEND));
    REQUIRE(write(file, "a", 1) == 1 && fstat(file, &status) == 0 && status.st_mode == (S_IFREG | 0440));
    REQUIRE(rename("out/a", "out/b") == 0 && is_named(file, "out/b") && close(file) == 0);

    file = openat(open("out", O_PATH), "../c", O_WRONLY | O_CREAT, 0666);
    REQUIRE(fcntl(file, F_GETFD) == 0 && is_named(file, "c") && close(file) == 0);
    REQUIRE(renameat2(AT_FDCWD, "c", AT_FDCWD, "out/b", RENAME_NOREPLACE) == -1 && errno == EEXIST);
    REQUIRE(rename("c", "out") == -1 && errno == EISDIR && unlink("out") == -1 && errno == EISDIR);
    REQUIRE(unlink("c/") == -1 && errno == ENOTDIR && open("d/", EXCLUSIVE, 0666) == -1 && errno == EISDIR);
    REQUIRE(symlink("e", "dangling") == 0 && open("dangling", EXCLUSIVE, 0666) == -1 && errno == EEXIST);
    REQUIRE(close(open("dangling", O_WRONLY | O_CREAT, 0666)) == 0 && access("e", F_OK) == 0);

    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    lowest = dup(1), close(lowest);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){lowest, limit.rlim_max});
    int error = open("f", EXCLUSIVE, 0666) == -1 ? errno : 0;
    setrlimit(RLIMIT_NOFILE, &limit);
    REQUIRE(error == EMFILE && access("f", F_OK) == -1);
}

static void sandbox(void) {
    char kept[16], barred[16];
    sprintf(kept, "kept.%d", rank), sprintf(barred, "barred.%d", rank);
    REQUIRE(close(open(kept, EXCLUSIVE, 0666)) == 0);
    struct landlock_ruleset_attr rules = {LANDLOCK_ACCESS_FS_REMOVE_FILE | LANDLOCK_ACCESS_FS_MAKE_REG};
    int set = syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0);
    if (set < 0 && (errno == ENOSYS || errno == EOPNOTSUPP)) return;
    REQUIRE(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && syscall(SYS_landlock_restrict_self, set, 0) == 0);
    REQUIRE(unlink(kept) == -1 && errno == EACCES);
    REQUIRE(open(barred, EXCLUSIVE, 0666) == -1 && errno == EACCES);
    REQUIRE(rename(kept, barred) == -1 && errno == EACCES);
    REQUIRE(access(kept, F_OK) == 0 && access(barred, F_OK) == -1);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    REQUIRE(size <= RANKS_MAX), sum(0);
    if (!strcmp(words[1], "overlap")) overlap(atoi(words[2]) / 1e3);
    else if (!strcmp(words[1], "race")) race();
    else if (!strcmp(words[1], "sandbox")) sandbox();
    else descriptors();
    if (sum(1) && rank == 0) puts("right");
    return MPI_Finalize();
}
