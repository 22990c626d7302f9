/* Each kind of call that the keeper makes in the kernel's place, under a timer that keeps taking ranks out of them. */
#include "case.h"
#include <dirent.h>
#include <errno.h>
#include <sys/file.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>

enum { PIECES = 600, RECORDS = 50, TASKS = 30, TURNS = 10, NAMES = 300 };
static int faults;

#define EXPECT(truth, ...) ((truth) || (faults++, printf("bad: " __VA_ARGS__), puts("")))

static void ignore(int signal) {}

static void tick(long microseconds) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL);
}

static void appends(void) {
    int appender = open("records", O_RDWR | O_APPEND), plain = open("records", O_WRONLY), next[8] = {0};
    long record[PIECES];
    struct iovec pieces[PIECES];
    for (int turn = 0; turn < RECORDS; turn++) {
        for (int i = 0; i < PIECES; i++) record[i] = rank * 1000 + turn, pieces[i] = (struct iovec){&record[i], 8};
        MPI_Barrier(MPI_COMM_WORLD);
        long length = turn % 2 ? writev(appender, pieces, PIECES) : pwritev2(plain, &(struct iovec){record, sizeof record}, 1, -1, RWF_APPEND);
        EXPECT(length == sizeof record, "an append gave %ld: %m", length);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    long at = 0;
    for (; pread(appender, record, sizeof record, at) > 0; at += sizeof record)
        if (EXPECT(record[0] == record[PIECES - 1] && record[0] % 1000 == next[record[0] / 1000 % 8]++, "a record is torn, lost or doubled"), faults) break;
    EXPECT(at == size * RECORDS * sizeof record, "%ld bytes of records are right", at);
    close(appender), close(plain);
}

static void renames(void) {
    int won[TASKS];
    char from[32], to[32];
    for (int task = 0; task < TASKS; task++) {
        sprintf(from, "todo/%d", task), sprintf(to, "taken/%d", task);
        MPI_Barrier(MPI_COMM_WORLD);
        won[task] = rank > 0 && rename(from, to) == 0;
    }
    MPI_Allreduce(MPI_IN_PLACE, won, TASKS, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    for (int task = 0; task < TASKS; task++) EXPECT(won[task] == 1, "%d ranks won a rename", won[task]);
}

static int lock(void) {
    int directory = open("locked", O_RDONLY);
    while (flock(directory, LOCK_EX))
        if (errno != EINTR) perror("flock"), MPI_Abort(MPI_COMM_WORLD, 9);
    return directory;
}

static void locks(void) {
    int count = 0;
    for (int turn = 0; turn <= TURNS; turn++) {
        if (turn == TURNS) MPI_Barrier(MPI_COMM_WORLD);
        int directory = lock(), file = open("locked/count", O_RDWR);
        pread(file, &count, sizeof count, 0);
        for (double start = MPI_Wtime(); MPI_Wtime() < start + 0.02;) usleep(1000);
        if (turn < TURNS) count++, pwrite(file, &count, sizeof count, 0);
        close(file), flock(directory, LOCK_UN), close(directory);
    }
    EXPECT(count == size * TURNS, "the lock has let %d of %d turns count", count, size * TURNS);
}

static void seeks(void) {
    int file = open("growing", O_RDWR);
    struct stat status = {0};
    while (rank == 2 && status.st_size < TASKS) fstat(file, &status), usleep(1000);
    for (long length = 1; rank < 2 && length <= TASKS; length++) {
        if (rank == 0) write(file, "x", 1), MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
        MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) continue;
        EXPECT(lseek(file, 0, SEEK_END) == length, "a seek gave an old size");
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    close(file);
}

/* At home the undo journal lies among the job's files. */
static void listings(void) {
    int directory = open(".", O_RDONLY), names = 0, hidden = 0;
    char entries[256];
    for (long length; (length = getdents64(directory, entries, sizeof entries)) > 0;)
        for (char *at = entries; at < entries + length; at += ((struct dirent64 *)at)->d_reclen) {
            names += !strncmp(((struct dirent64 *)at)->d_name, "name", 4);
            hidden += !strncmp(((struct dirent64 *)at)->d_name, ".causeway", 9);
        }
    EXPECT(names == NAMES && !hidden, "a listing has %d names, and %d of Causeway's", names, hidden);
    close(directory);
}

/* The test takes a snapshot, and then lets the lock go. */
static void waits(void) {
    if (rank == 1) {
        int directory = open("locked", O_RDONLY);
        tick(200000);
        EXPECT(flock(directory, LOCK_EX) && errno == EINTR, "a signal has not ended the wait for a lock");
        tick(0);
        puts("waiting");
        close(directory), close(lock());
    }
    for (int turn = 0; rank == 2 && access("released", F_OK); turn++)
        EXPECT(!rename(turn % 2 ? "there" : "here", turn % 2 ? "here" : "there"), "a rename failed: %m");
}

int main(int count, char **words) {
    begin();
    if (count > 1 && !fork()) ptrace(PTRACE_TRACEME), _exit(rename("growing", "grown"));
    if (count > 1) return wait(NULL), end(1, "");
    ready();
    void (*kinds[])(void) = {appends, renames, locks, seeks, listings};
    tick(1000);
    for (int kind = 0; kind < sizeof kinds / sizeof *kinds; kind++) kinds[kind](), MPI_Barrier(MPI_COMM_WORLD);
    tick(0);
    ready();
    waits();
    return end(!faults, "failed");
}
