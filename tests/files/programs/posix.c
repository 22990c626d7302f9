/* One case of POSIX's rules for files, by name. Each must hold on any node. With two ranks, rank 0 is
 * meant to be remote and rank 1 at home. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define REQUIRE(holds) \
    ((holds) ? 0 : (fprintf(stderr, "rank %d, line %d: %s (%m)\n", rank, __LINE__, #holds), MPI_Abort(MPI_COMM_WORLD, 1)))

static int rank;

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void put(const char *name, const char *text) {
    int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    REQUIRE(write(file, text, strlen(text)) == (ssize_t)strlen(text) && close(file) == 0);
}

static int lock(int file, int command, short type, off_t start, off_t length) {
    return fcntl(file, command, &(struct flock){.l_type = type, .l_start = start, .l_len = length});
}

static void record_locks(void) {
    int file = open("records", O_RDWR | O_CREAT, 0644), other = 1 - rank;
    REQUIRE(lock(file, F_SETLK, F_WRLCK, 100 * rank, 50) == 0);
    meet();
    struct flock found = {.l_type = F_RDLCK};
    REQUIRE(fcntl(file, F_GETLK, &found) == 0 && found.l_type == F_WRLCK && found.l_start == 100 * other && found.l_len == 50);
    REQUIRE(lock(file, F_SETLK, F_RDLCK, 100 * other + 49, 1) == -1 && errno == EAGAIN);
    meet();
    /* Closing any descriptor of the file drops the process's locks. */
    REQUIRE(close(open("records", O_RDONLY)) == 0);
    meet();
    for (int turn = 0; turn < 20; turn++) {
        int count = 0;
        REQUIRE(lock(file, F_SETLKW, F_WRLCK, 0, 0) == 0 && pread(file, &count, sizeof count, 0) >= 0);
        count++;
        usleep(25000);
        REQUIRE(pwrite(file, &count, sizeof count, 0) == sizeof count && lock(file, F_SETLK, F_UNLCK, 0, 0) == 0);
    }
    meet();
    int count;
    REQUIRE(lock(file, F_SETLKW, F_RDLCK, 0, 0) == 0 && pread(file, &count, sizeof count, 0) == sizeof count && count == 40);
}

/* As HDF5 does it: a lock that does not wait, and that only closing the file drops. */
static void lock_in_turn(void) {
    for (int turn = 0; turn < 100; turn++, meet()) {
        if (turn % 2 != rank) continue;
        int file = open("turns", O_RDWR | O_CREAT, 0644);
        REQUIRE(flock(file, LOCK_EX | LOCK_NB) == 0 && close(file) == 0);
    }
    int file = open("turns", O_RDONLY);
    if (rank == 0) REQUIRE(flock(file, LOCK_EX) == 0 && close(dup(file)) == 0);
    meet();
    if (rank == 1) REQUIRE(flock(file, LOCK_SH | LOCK_NB) == -1);
    meet();
    /* The remote rank waits its turn, and then holds the lock. */
    REQUIRE(flock(file, rank == 0 ? LOCK_UN : LOCK_EX) == 0);
    meet();
    if (rank == 1) usleep(200000);
    REQUIRE(flock(file, rank == 0 ? LOCK_EX : LOCK_UN) == 0);
    meet();
    if (rank == 1) REQUIRE(flock(file, LOCK_SH | LOCK_NB) == -1);
    meet();
}

/* The same with other processes about. One that has the descriptor keeps the lock, even as an orphan. */
static void lock_with_children(void) {
    int idle[2], held[2], file;
    REQUIRE(pipe(idle) == 0);
    if (fork() == 0) close(idle[1]), _exit(read(idle[0], &file, 1));
    lock_in_turn();
    if (rank == 0) REQUIRE(flock(file = open("orphan", O_RDWR | O_CREAT, 0644), LOCK_EX) == 0 && pipe(held) == 0);
    if (rank == 0 && fork() == 0) {
        if (fork() == 0) close(held[1]), _exit(read(held[0], &file, 1));
        _exit(0);
    }
    if (rank == 0) REQUIRE(wait(NULL) > 0 && close(file) == 0);
    meet();
    if (rank == 1) REQUIRE(flock(file = open("orphan", O_RDWR), LOCK_EX | LOCK_NB) == -1);
    meet();
    REQUIRE(rank == 0 ? close(held[1]) == 0 : flock(file, LOCK_EX) == 0);
}

static void *open_turns(void *file) { return *(int *)file = open("turns", O_RDWR | O_CREAT, 0644), NULL; }

/* The thread that opened the file has ended, as it has for every file after a move. */
static void lock_without_its_opener(void) {
    for (int turn = 0, file; turn < 100; turn++, meet()) {
        pthread_t opener;
        if (turn % 2 != rank) continue;
        REQUIRE(pthread_create(&opener, NULL, open_turns, &file) == 0 && pthread_join(opener, NULL) == 0);
        REQUIRE(flock(file, LOCK_EX | LOCK_NB) == 0 && close(file) == 0);
    }
}

static pthread_t first_thread;

static void *hold_until_closed(void *pipe_ends) {
    int *ends = pipe_ends;
    pthread_join(first_thread, NULL), close(ends[3]);
    _exit(read(ends[0], ends, 1));
}

/* So does one whose first thread has ended. */
static void lock_without_a_first_thread(void) {
    static int ends[4];
    int file = open("headless", O_RDWR | O_CREAT, 0644), byte;
    if (rank == 0) REQUIRE(flock(file, LOCK_EX) == 0 && pipe(ends) == 0 && pipe(ends + 2) == 0);
    if (rank == 0 && fork() == 0) {
        pthread_t second;
        first_thread = pthread_self(), close(ends[1]);
        pthread_create(&second, NULL, hold_until_closed, ends), pthread_exit(NULL);
    }
    if (rank == 0) REQUIRE(close(ends[3]) == 0 && read(ends[2], &byte, 1) == 0 && close(file) == 0);
    meet();
    if (rank == 1) REQUIRE(flock(file, LOCK_EX | LOCK_NB) == -1);
    meet();
    REQUIRE(rank == 0 ? close(ends[1]) == 0 : flock(file, LOCK_EX) == 0);
}

/* One rank keeps replacing a file. Whichever version the other opens, it reads that one, whole. */
static void replaced(void) {
    if (rank == 1) put("state", "x");
    meet();
    char text[256] = {0};
    for (int round = 0; rank == 1 && access("enough", F_OK) != 0; round++) {
        memset(text, 0, sizeof text);
        put("next", memset(text, 'a' + round % 26, 1 + round % 200));
        REQUIRE(rename("next", "state") == 0);
        unlink("fleeting");
        usleep(round % 3 * 12000);
    }
    for (int round = 0; rank == 0 && round < 60; round++) {
        struct stat status;
        int file = open("state", O_RDONLY);
        REQUIRE(file >= 0 && close(open("state", O_RDONLY)) == 0 && fstat(file, &status) == 0);
        REQUIRE(read(file, text, sizeof text) == status.st_size && close(file) == 0);
        REQUIRE(close(open("fleeting", O_WRONLY | O_CREAT, 0644)) == 0);
        REQUIRE(close(open("fleeting", O_WRONLY | O_CREAT, 0644)) == 0);
    }
    if (rank == 0) put("enough", "");
}

/* Rank 0 holds a file open while rank 1 changes it in place. */
static void watched(void) {
    if (rank == 1) put("control", "1"), usleep(50000);
    meet();
    int file = open("control", O_RDWR);
    for (char version = '1', seen = 0; version <= '3'; version++) {
        if (rank == 1 && version > '1') REQUIRE(pwrite(file, &version, 1, 0) == 1), usleep(50000);
        meet();
        /* A look at the times shows the change at once. Without one, it shows soon. */
        if (version == '2') usleep(20000), REQUIRE(fstat(file, &(struct stat){0}) == 0);
        do REQUIRE(pread(file, &seen, 1, 0) == 1);
        while (version == '3' && seen != version && usleep(1000) == 0);
        REQUIRE(seen == version);
        REQUIRE(close(open("control", O_RDONLY)) == 0);
        meet();
    }
}

static int count_entries(DIR *directory) {
    int count = 0;
    for (struct dirent *entry; (entry = readdir(directory));) count += entry->d_name[0] != '.';
    return count;
}

static void directories(void) {
    enum { MANY = 40000 };
    if (rank == 1) REQUIRE(mkdir("many", 0755) == 0);
    meet();
    DIR *many = opendir("many");
    meet();
    for (int at = 0; rank == 1 && at < MANY; at++) {
        char name[32];
        sprintf(name, "many/\xff \n%d", at);
        REQUIRE(mknod(name, S_IFREG | 0644, 0) == 0);
    }
    meet();
    REQUIRE(count_entries(many) == MANY);
    meet();
    if (rank == 0) {
        REQUIRE(unlink("many/\xff \n7") == 0);
        rewinddir(many);
        REQUIRE(count_entries(many) == MANY - 1);
        /* Home may give the new directory the number of the old one, which is still open here. */
        REQUIRE(mkdir("again", 0755) == 0 && opendir("again") && rmdir("again") == 0 && mkdir("again", 0755) == 0);
        put("again/file", "text");
    }
}

static void modes_and_space(void) {
    char name[32];
    struct stat status;
    sprintf(name, "open-to-all-%d", rank);
    umask(0);
    int file = open(name, O_RDWR | O_CREAT | O_EXCL, 0666);
    REQUIRE(fstat(file, &status) == 0 && (status.st_mode & 0777) == 0666);
    REQUIRE(fallocate(file, 0, 0, 1 << 20) == 0 && lseek(file, 0, SEEK_END) == 1 << 20);
    sprintf(name, "group-%d", rank);
    umask(027);
    REQUIRE(mkdir(name, 0777) == 0 && stat(name, &status) == 0 && (status.st_mode & 0777) == 0750);
    REQUIRE(chmod(name, 02770) == 0 && stat(name, &status) == 0 && status.st_mode & S_ISGID);
}

/* The file is closed before it is changed, so only the mapping's end says when the change is due. */
static void mapped(void) {
    enum { BYTES = 32 << 20 };
    if (rank == 0) {
        int file = open("mapped", O_RDWR | O_CREAT, 0644);
        REQUIRE(ftruncate(file, BYTES) == 0);
        char *bytes = mmap(NULL, BYTES, PROT_WRITE, MAP_SHARED, file, 0);
        REQUIRE(bytes != MAP_FAILED && close(file) == 0);
        REQUIRE(munmap(memset(bytes, 'm', BYTES), BYTES) == 0);
    }
    meet();
    char last = 0;
    REQUIRE(pread(open("mapped", O_RDONLY), &last, 1, BYTES - 1) == 1 && last == 'm');
}

/* The disk has no room for a megabyte. */
static void full_disk(void) {
    static char field[1 << 20];
    put("checkpoint", "good");
    int file = open("synced", O_WRONLY | O_CREAT | O_DSYNC, 0644);
    REQUIRE(write(file, field, sizeof field / 2) < (ssize_t)sizeof field / 2);
    REQUIRE(write(file, field, sizeof field / 2) == -1 && errno == ENOSPC && unlink("synced") == 0);
    file = open("next", O_WRONLY | O_CREAT, 0644);
    if (write(file, field, sizeof field / 2) > 0) close(file), rename("next", "checkpoint");
    REQUIRE(read(open("checkpoint", O_RDONLY), field, sizeof field) == 4);
}

/* Holds a file open and a position in a directory until a line arrives, for the test to move it meanwhile. */
static void moved(void) {
    enum { FILES = 3000 };
    struct stat held, opened;
    int file = open("held", O_RDWR | O_CREAT, 0644), seen = 0;
    REQUIRE(fstat(file, &held) == 0);
    DIR *listed = opendir("listed");
    while (seen < 10) seen += readdir(listed)->d_name[0] != '.';
    long position = telldir(listed);
    closedir(listed);
    printf("ready\n");
    fflush(stdout);
    REQUIRE(getchar() == '\n');
    seekdir(listed = opendir("listed"), position);
    REQUIRE(seen + count_entries(listed) == FILES);
    REQUIRE(stat("held", &opened) == 0 && (unsigned)opened.st_ino == (unsigned)held.st_ino);
}

/* The kernel maps its clock's page as a driver maps a ring or a device, with no pages that could be pinned. */
static void driver_memory(void) {
    char line[512], name[16], *page = NULL;
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, "[vvar]")) page = (char *)strtoul(line, NULL, 16);
    sprintf(name, "samples-%d", rank);
    int file = open(name, O_RDWR | O_CREAT, 0644);
    REQUIRE(page && write(file, page + 4000, 50) == 50 && pwrite(file, page + 4000, 50, 50) == 50);
    REQUIRE(pread(file, line, sizeof line, 0) == 100 && !memcmp(line, page + 4000, 50) && !memcmp(line + 50, line, 50));
    char *forbidden = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    REQUIRE(write(file, forbidden, 50) == -1 && errno == EFAULT);
}

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
    struct { const char *name; void (*run)(void); } cases[] = {
        CASE(record_locks), CASE(lock_in_turn), CASE(lock_with_children), CASE(lock_without_a_first_thread),
        CASE(lock_without_its_opener), CASE(driver_memory),
        CASE(replaced), CASE(watched), CASE(directories), CASE(modes_and_space), CASE(mapped), CASE(full_disk), CASE(moved)};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (size_t at = 0; at < sizeof cases / sizeof *cases; at++) {
        if (strcmp(argv[1], cases[at].name)) continue;
        cases[at].run();
        meet();
        if (rank == 0) printf("%s holds\n", argv[1]);
    }
    MPI_Finalize();
    return 0;
}
