/* One case of the order of writes and messages, by name. Each holds on one node's disk, and so must hold
 * wherever the ranks are. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define REQUIRE(holds) \
    ((holds) ? 0 : (fprintf(stderr, "rank %d, line %d: %s (%m)\n", rank, __LINE__, #holds), MPI_Abort(MPI_COMM_WORLD, 1)))

static int rank, size;

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void pause_for_test(void) { puts("ready"), fflush(stdout), REQUIRE(getchar() == '\n'); }

static void put(const char *name, const void *bytes, size_t length) {
    int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    REQUIRE(write(file, bytes, length) == (ssize_t)length && close(file) == 0);
}

static int number_in(const char *name) {
    int file = open(name, O_RDONLY), number = -1;
    if (file >= 0) REQUIRE(read(file, &number, sizeof number) >= 0 && close(file) == 0);
    return number;
}

/* A file that has been left alone for this long is read through the caches. */
static void let_files_age(void) { meet(), usleep(60000); }

/* Each rank in turn writes in a file that all hold open, and that all have cached. */
static void in_place(void) {
    int file = open("value", O_RDWR | O_CREAT, 0644), found;
    for (int value = 1; value <= 3 * size; value++) {
        if (rank == value % size) REQUIRE(pwrite(file, &value, sizeof value, 0) == sizeof value);
        meet();
        REQUIRE(pread(file, &found, sizeof found, 0) == sizeof found && found == value);
        let_files_age();
        REQUIRE(close(open("value", O_RDONLY)) == 0 && pread(file, &found, sizeof found, 0) == sizeof found);
        meet();
    }
}

/* The write is long, and the news of it goes round all the ranks, in small messages. */
static void passed_on(void) {
    enum { BYTES = 24 << 20 };
    char *field = malloc(BYTES), last;
    int file = open("field", O_RDWR | O_CREAT, 0644);
    for (int writer = 0; writer < size; writer++, meet()) {
        int next = (rank + 1) % size;
        if (rank == writer) REQUIRE(pwrite(file, memset(field, 'a' + writer, BYTES), BYTES, 0) == BYTES);
        else MPI_Recv(NULL, 0, MPI_BYTE, (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (next != writer) MPI_Send(NULL, 0, MPI_BYTE, next, 0, MPI_COMM_WORLD);
        else REQUIRE(pread(file, &last, 1, BYTES - 1) == 1 && last == 'a' + writer);
    }
}

/* Each rank has long had a log to itself when another first looks at it, by one call or another. */
static void logs(void) {
    enum { LINES = 40, BYTES = 4 << 20 };
    static char line[BYTES];
    for (int way = 0; way < 2; way++) {
        char name[32];
        struct stat status;
        sprintf(name, "log-%d-%d", way, rank);
        int file = open(name, O_WRONLY | O_CREAT, 0644);
        for (int count = 0; count < LINES; count++, meet()) REQUIRE(write(file, "x", 1) == 1), usleep(10000);
        REQUIRE(write(file, line, BYTES) == BYTES);
        meet();
        for (int other = 0; other < size; other++) {
            sprintf(name, "log-%d-%d", way, other);
            if (way == 0) REQUIRE(stat(name, &status) == 0 && status.st_size == LINES + BYTES);
            else REQUIRE(pread(open(name, O_RDONLY), line, 2, LINES + BYTES - 1) == 1);
        }
    }
}

/* All ranks have long read a file, and so may hold leases on it, when one of them changes it. */
static void long_read(void) {
    int files[size], found;
    for (int writer = 0; writer < size; writer++) {
        char name[32];
        sprintf(name, "input-%d", writer);
        if (rank == 0) put(name, &(int){0}, sizeof found);
        meet();
        files[writer] = open(name, O_RDWR);
    }
    volatile int *mapped = mmap(NULL, sizeof found, PROT_READ, MAP_SHARED, open("input-2", O_RDONLY), 0);
    for (int step = 0; step < 60; step++, meet(), usleep(10000))
        for (int at = 0; at < size; at++) REQUIRE(pread(files[at], &found, sizeof found, 0) == sizeof found && found + *mapped == 0);
    for (int writer = 0; writer < size; writer++) {
        meet();
        if (rank == writer) REQUIRE(pwrite(files[writer], &(int){7}, sizeof found, 0) == sizeof found);
        meet();
        REQUIRE(writer != 2 || *mapped == 7);
        REQUIRE(pread(files[writer], &found, sizeof found, 0) == sizeof found && found == 7);
    }
}

/* All ranks hold a log open, and each in turn has it to itself for long. */
static void shared_log(void) {
    enum { LINES = 30, BYTES = 2 << 20 };
    static char lines[BYTES];
    for (int first = 0; first < size; first++) {
        char name[32], last;
        sprintf(name, "shared-%d", first);
        int file = open(name, O_RDWR | O_CREAT | O_APPEND, 0644), second = (first + 1) % size;
        for (int count = 0; count < LINES; count++, meet(), usleep(10000))
            if (rank == first) REQUIRE(write(file, "a", 1) == 1);
        if (rank == first) REQUIRE(write(file, lines, BYTES) == BYTES);
        meet();
        if (rank == second) REQUIRE(first != 1 || pread(file, &last, 1, LINES + BYTES - 1) == 1);
        if (rank == second) REQUIRE(write(file, "b", 1) == 1);
        meet();
        REQUIRE(pread(file, &last, 1, LINES + BYTES) == 1 && last == 'b' && close(file) == 0);
    }
}

/* Each rank in turn has long been the only one to make such names, when all race for the next. */
static void claims(void) {
    for (int turn = 0; turn < size; turn++) {
        char name[32];
        for (int count = 0; rank == turn && count < 60; count++, usleep(10000))
            sprintf(name, "own-%04d.%d", count, turn), REQUIRE(close(open(name, O_WRONLY | O_CREAT | O_EXCL, 0644)) == 0);
        meet();
        sprintf(name, "raced-0000.%d", turn);
        REQUIRE(access(name, F_OK) == -1);
        meet();
        /* The holder asks last, but from what it knew before. */
        if (rank == turn) REQUIRE(access("absent", F_OK) == -1), access("absent-too", F_OK), usleep(turn % 2 * 100000);
        int winners = close(open(name, O_WRONLY | O_CREAT | O_EXCL, 0644)) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &winners, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        REQUIRE(winners == 1);
    }
}

/* A queue of work: all race to take a file that one of them has just made. Its maker comes a little later each time. */
static void taken(void) {
    for (int task = 0; task < 24; task++) {
        char name[32], mine[32];
        sprintf(name, "task-%04d.%d", task, task / 12), sprintf(mine, "taken-%04d.%d", task, rank);
        if (rank == 0) put(name, "", 0);
        meet();
        if (rank == 0) REQUIRE(access(name, F_OK) == 0 || errno == ENOENT), usleep(task % 6 * 8000);
        int winners = (task % 2 ? unlink(name) : rename(name, mine)) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &winners, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        REQUIRE(winners == 1);
    }
}

/* No message tells of the new contents, only a file that is made after them. */
static void flag_file(void) {
    for (int turn = 0; turn < size; turn++) {
        char flag[32];
        sprintf(flag, "flag-%d", turn);
        if (rank == turn) put("news", &(int){-1}, sizeof turn);
        let_files_age();
        if (rank == turn) usleep(700000), put("news", &turn, sizeof turn), put(flag, "", 0);
        for (int look = 0; access(flag, F_OK) == -1; look++) usleep(10000), look > 50 ? number_in("news") : 0;
        REQUIRE(number_in("news") == turn);
        meet();
    }
}

/* Names come and go, in a directory at which every rank has just looked. */
static void names(void) {
    for (int turn = 0; turn < 2 * size; turn++, meet()) {
        int changes = rank == turn % size;
        struct stat status;
        REQUIRE(access("new", F_OK) == -1 && access("final", F_OK) == -1);
        meet();
        if (changes) put("new", &turn, sizeof turn);
        meet();
        REQUIRE(stat("new", &status) == 0 && status.st_size == sizeof turn && number_in("new") == turn);
        meet();
        if (changes) REQUIRE(rename("new", "final") == 0);
        meet();
        REQUIRE(number_in("new") == -1 && number_in("final") == turn);
        meet();
        if (changes) REQUIRE(unlink("final") == 0);
    }
}

/* One rank renames the directory that the others are in, and makes another of that name. */
static void renamed_directory(void) {
    char *top = getcwd(NULL, 0), path[4200];
    if (rank == size - 1) REQUIRE(mkdir("run", 0755) == 0 && mkdir("run/inner", 0755) == 0);
    meet();
    if (rank < size - 1) REQUIRE(chdir("run") == 0 && access("inner", W_OK) == 0);
    meet();
    if (rank == size - 1) REQUIRE(rename("run", "old") == 0 && mkdir("run", 0755) == 0 && mkdir("run/inner", 0755) == 0);
    meet();
    sprintf(path, "inner/stayed-%d", rank), rank < size - 1 ? put(path, &rank, sizeof rank) : (void)0;
    REQUIRE(rank == size - 1 || strstr(getcwd(path, sizeof path), "/old"));
    sprintf(path, "%s/run/inner/named-%d", top, rank), put(path, &rank, sizeof rank);
    meet();
    for (int other = 0; rank == size - 1 && other < rank; other++) {
        sprintf(path, "old/inner/stayed-%d", other), REQUIRE(number_in(path) == other);
        sprintf(path, "run/inner/named-%d", other), REQUIRE(number_in(path) == other);
    }
}

/* The same, but the others use the old path first, and so the mount hears of the rename in a lookup that nobody waits for. */
static void replaced_directory(void) {
    char *top = getcwd(NULL, 0), path[4200];
    if (rank == 2) REQUIRE(mkdir("run", 0755) == 0), put("run/result", "", 0);
    meet();
    if (rank != 2) REQUIRE(chdir("run") == 0 && access("result", F_OK) == 0);
    meet();
    /* Each directory on the new path takes the mount a round trip. */
    if (rank == 2) REQUIRE(system("mkdir -p a/b/c/d/e") == 0 && rename("run", "a/b/c/d/e/old") == 0 && mkdir("run", 0755) == 0);
    meet();
    sprintf(path, "%s/run", top);
    if (rank != 2) REQUIRE(access(path, F_OK) == 0 && access("result", F_OK) == 0 && getcwd(path, sizeof path) && strstr(path, "/old"));
}

/* Rank 0 rewrites one file again and again. With no message, the last rank takes each away.
 * Only an `open` that was under way can still reach it. */
static void taken_away(void) {
    enum { TAKEN = 8 };
    int taken[TAKEN];
    char name[32];
    for (int value = 0; rank == 0 && access("enough", F_OK); value++, usleep(30000)) put("out", &value, sizeof value);
    if (rank != size - 1) return;
    for (int at = 0; at < TAKEN; at++) {
        sprintf(name, "taken-%d", at);
        do usleep(100000);
        while (rename("out", name));
        while ((taken[at] = number_in(name)) < 0) usleep(1000);
    }
    put("enough", "", 0);
    for (int at = 0; at < TAKEN; at++) sprintf(name, "taken-%d", at), REQUIRE(number_in(name) <= taken[at] + 1);
}

/* A file and a directory that are open stay within reach when another rank renames the one and removes the other. */
static void left_open(void) {
    struct stat status;
    char own[32];
    if (rank == size - 1) put("first", &size, sizeof size), REQUIRE(mkdir("folder", 0755) == 0);
    meet();
    int file = open("first", O_RDONLY), folder = open("folder", O_RDONLY);
    meet();
    if (rank == size - 1) REQUIRE(rename("first", "second") == 0 && rmdir("folder") == 0 && mkdir("folder", 0755) == 0), put("first", "", 0);
    meet();
    sprintf(own, "/proc/self/fd/%d", file);
    REQUIRE(fstat(open(own, O_RDWR), &status) == 0 && status.st_size == sizeof size);
    REQUIRE(fstat(folder, &status) == 0 && status.st_nlink == 0 && fsync(folder) == 0);
    REQUIRE(openat(folder, "new", O_WRONLY | O_CREAT, 0644) == -1 && access("folder/new", F_OK) == -1);
}

/* The ranks' bytes lie side by side in every page, and nobody calls `msync`. */
static void mappings(void) {
    enum { BYTES = 3 * 4096 + 100 };
    int file = open("mapped", O_RDWR | O_CREAT, 0644);
    if (rank == 0) REQUIRE(ftruncate(file, BYTES) == 0);
    meet();
    volatile char *bytes = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int turn = 1; turn <= 3; turn++, let_files_age()) {
        for (int at = rank; at < BYTES; at += size) bytes[at] = turn * size + rank;
        let_files_age();
        for (int at = 0; at < BYTES; at++) REQUIRE(bytes[at] == turn * size + at % size);
    }
    REQUIRE(munmap((char *)bytes, BYTES) == 0 && close(file) == 0);
}

/* One rank stores twice to a page, which the others have mapped for reading. */
static void watched_mapping(void) {
    if (rank == 0) put("watched", "", 1);
    for (int writer = 0; writer < size; writer++) {
        meet();
        int writes = rank == writer, file = open("watched", writes ? O_RDWR : O_RDONLY);
        volatile char *byte = mmap(NULL, 1, PROT_READ | (writes ? PROT_WRITE : 0), MAP_SHARED, file, 0);
        for (char value = 1; value <= 3; value++, meet()) {
            if (writes) *byte = value;
            let_files_age();
            REQUIRE(*byte == value);
        }
        REQUIRE(munmap((char *)byte, 1) == 0 && close(file) == 0);
    }
}

static int has_page(volatile char *place) {
    int ends[2];
    REQUIRE(pipe(ends) == 0);
    int has = write(ends[1], (char *)place, 1) == 1;
    return close(ends[0]), close(ends[1]), has;
}

/* All map far more than an empty file holds. Each in turn adds to it, within a page and past one. */
static void grow_mapped(int moves, int stretches) {
    enum { RECORD = 3000, MAPPED = 1 << 20 };
    static char record[RECORD];
    int file = open("grown", O_RDWR | O_CREAT | O_APPEND, 0644), input = open("grown", O_RDONLY);
    volatile char *bytes = mmap(NULL, stretches ? 1 : MAPPED, PROT_READ, rank % 2 ? MAP_PRIVATE : MAP_SHARED, input, 0);
    if (stretches) bytes = mremap((char *)bytes, 1, MAPPED, MREMAP_MAYMOVE);
    if (moves && rank == 0) pause_for_test();
    for (int count = 1; count <= 3 * size; count++) {
        struct stat status;
        meet();
        if (rank == count % size) {
            REQUIRE(write(file, memset(record, count, RECORD), RECORD) == RECORD);
            REQUIRE(bytes[(count - 1) * RECORD] == count && lseek(file, 0, SEEK_CUR) == count * RECORD);
        }
        meet();
        REQUIRE(bytes[count * RECORD - 1] == count && bytes[(count - 1) * RECORD] == count);
        if (count % 2) REQUIRE(!has_page(bytes + count * RECORD + 4096) && !has_page(bytes + MAPPED - 1));
        if (count % 3 == 0) REQUIRE(fstat(input, &status) == 0 && status.st_size == count * RECORD);
    }
}

static void grown_mapping(void) { grow_mapped(0, 0); }
static void stretched_mapping(void) { grow_mapped(0, 1); }
static void grown_after_move(void) { grow_mapped(1, 0); }

/* All map just what a file holds. Each in turn cuts it and fills it again, a little further into its last page, and the
   next stores to the new last byte. */
static void refilled_mapping(void) {
    enum { FIRST_SIZE = 9000 };
    static char record[3 * 4096];
    int file = open("refilled", O_RDWR | O_CREAT, 0644);
    if (rank == 0) REQUIRE(ftruncate(file, FIRST_SIZE) == 0);
    meet();
    volatile char *bytes = mmap(NULL, sizeof record, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    REQUIRE(bytes[FIRST_SIZE - 1] == 0);
    for (int count = 1; count <= 2 * size; count++) {
        int end = FIRST_SIZE + 10 * count, cuts = count > size;
        meet();
        if (cuts && rank == count % size) REQUIRE(ftruncate(file, 0) == 0);
        meet();
        if (cuts) REQUIRE(!has_page(bytes + 4096));
        meet();
        if (rank == count % size) REQUIRE(pwrite(file, memset(record, count, end), end, 0) == end);
        meet();
        if (rank == (count + 1) % size) bytes[end - 1] = 'x';
        meet();
        REQUIRE(bytes[0] == count && bytes[end - 2] == count && bytes[end - 1] == 'x');
    }
}

/* All see the same value in a mapped counter, and so store the same. */
static void counted_at_once(void) {
    if (rank == 0) put("counter", "", 1);
    meet();
    char *counter = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open("counter", O_RDWR), 0);
    __atomic_fetch_add(counter, 1, __ATOMIC_SEQ_CST);
    meet();
    printf("counted %d\n", *counter);
}

/* The last rank stores to a page that it has read, and so need not fault again. The others read the file or map it. */
static void stores_without_faults(void) {
    if (rank == 0) put("stored", "", 1);
    meet();
    int writes = rank == size - 1, file = open("stored", writes ? O_RDWR : O_RDONLY);
    volatile char *byte = rank == 0 ? NULL : mmap(NULL, 1, PROT_READ | (writes ? PROT_WRITE : 0), MAP_SHARED, file, 0);
    for (char value = 1, found; value <= 4; value++, meet()) {
        if (writes) *byte += 1;
        let_files_age();
        REQUIRE(pread(file, &found, 1, 0) == 1 && found == value && (!byte || *byte == value));
    }
}

/* All open an input again and again, until they hold leases on it. One rank then rewrites, replaces, renames or removes it. */
static void reopened_input(void) {
    for (int turn = 0; turn < 4 * 3; turn++, meet()) {
        char name[32];
        int changer = turn % 3, change = turn / 3, next = -turn - 2;
        sprintf(name, "input-%d", turn);
        if (rank == 0) put(name, &turn, sizeof turn), REQUIRE(truncate(name, 2 << 20) == 0);
        for (int step = 0; step < 12; step++) {
            let_files_age();
            REQUIRE(number_in(name) == turn);
        }
        meet();
        if (rank == changer && change == 0) put(name, &next, sizeof next);
        if (rank == changer && change == 1) put("draft", &next, sizeof next), REQUIRE(rename("draft", name) == 0);
        if (rank == changer && change == 2) REQUIRE(rename(name, "elsewhere") == 0);
        if (rank == changer && change == 3) REQUIRE(unlink(name) == 0);
        meet();
        REQUIRE(number_in(name) == (change < 2 ? next : -1));
    }
}

static char state[3 << 20];

/* Rank 0 checks its writes but not its close, as gfortran does, and rank 1 trusts its word. */
static void save_checkpoint(int file) {
    int whole = 1;
    for (size_t at = 0; rank == 0 && whole && at < sizeof state; at += 1 << 18) whole = write(file, state, 1 << 18) == 1 << 18;
    close(file);
    if (rank == 0 && whole) puts("saved"), fflush(stdout);
    MPI_Bcast(&whole, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (rank == 1 && whole) rename("next", "checkpoint");
    meet();
}

/* The disk has room for 2 MiB. The program copes, and its smaller file may get the first one's inode. */
static void full_disk(void) {
    save_checkpoint(open("next", O_WRONLY | O_CREAT, 0644));
    REQUIRE(number_in("checkpoint") == 0x646f6f67);
    meet();
    if (rank == 0) REQUIRE(truncate("next", 0) == 0 && write(open("next", O_WRONLY), "less", 4) == 4 && rename("next", "summary") == 0);
}

/* The test fills the disk after the file is opened, or limits its size. */
static void sudden_full_disk(void) {
    int file = open("next", O_WRONLY | O_CREAT, 0644);
    if (rank == 0) pause_for_test();
    save_checkpoint(file);
}

static int is_same(const struct stat *one, const struct stat *other) {
    return one->st_dev == other->st_dev && one->st_ino == other->st_ino;
}

/* The test moves the rank at each pause. */
static void identity(void) {
    enum { OPEN, CLOSED, ELSEWHERE, DIRECTORY, SCRATCH, OUTPUT, FILES };
    const char *paths[] = {"open", "closed", "../other/closed", ".", "/proc/self/fd/50", "/dev/stdout"};
    struct stat first[FILES], now;
    int file = open("open", O_RDWR | O_CREAT, 0644);
    put(paths[CLOSED], "", 0), put(paths[ELSEWHERE], "", 0), dup2(fileno(tmpfile()), 50);
    for (int at = 0; at < FILES; at++) REQUIRE(stat(paths[at], &first[at]) == 0);
    for (int move = 0; move < 3; move++) {
        pause_for_test();
        for (int at = 0; at < FILES; at++) REQUIRE(stat(paths[at], &now) == 0 && is_same(&now, &first[at]));
        REQUIRE(fstat(file, &now) == 0 && is_same(&now, &first[OPEN]));
        struct statx wide;
        REQUIRE(statx(AT_FDCWD, "closed", 0, STATX_INO, &wide) == 0 && wide.stx_ino == first[CLOSED].st_ino);
    }
}

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
    struct { const char *name; void (*run)(void); } cases[] = {
        CASE(in_place), CASE(passed_on), CASE(logs), CASE(names), CASE(mappings), CASE(watched_mapping),
        CASE(long_read), CASE(shared_log), CASE(flag_file), CASE(claims), CASE(taken),
        CASE(renamed_directory), CASE(replaced_directory), CASE(taken_away), CASE(left_open), CASE(stores_without_faults),
        CASE(reopened_input),
        CASE(grown_mapping), CASE(stretched_mapping), CASE(grown_after_move), CASE(refilled_mapping), CASE(counted_at_once),
        CASE(full_disk), CASE(sudden_full_disk), CASE(identity)};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (size_t at = 0; at < sizeof cases / sizeof *cases; at++) {
        if (strcmp(argv[1], cases[at].name)) continue;
        cases[at].run();
        meet();
        if (rank == 0) printf("%s holds\n", argv[1]);
    }
    /* Nothing but `MPI_Finalize` itself lies between these writes and their reads. */
    static char result[16 << 20];
    char name[32];
    int finalizes = !strcmp(argv[1], "finalize");
    if (finalizes) sprintf(name, "result-%d", rank), put(name, result, sizeof result);
    MPI_Finalize();
    for (int other = 0; finalizes && other < size; other++) {
        struct stat status;
        sprintf(name, "result-%d", other);
        if (stat(name, &status) != 0 || status.st_size != sizeof result) return 1;
    }
    if (finalizes && rank == 0) puts("finalize holds");
    return 0;
}
