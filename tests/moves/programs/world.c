/* Looks at one part of its world, named by the first argument, before and after each move.
 * Rank 0 prints "ready" and waits for a line of input, or for its end, between the looks. */
#include "check.h"
#include <fcntl.h>
#include <signal.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/xattr.h>

static int rank, size, looks;
static char text[4096];

static const char *content(const char *path) {
    FILE *file = fopen(path, "r");
    text[file ? fread(text, 1, sizeof text - 1, file) : 0] = 0;
    if (file) fclose(file);
    return text;
}

static void put(const char *path, const char *mode, const char *words) {
    FILE *file = fopen(path, mode);
    CHECK(file && fputs(words, file) >= 0 && fclose(file) == 0);
}

static volatile sig_atomic_t caught;
static void catch(int number) { caught = number; }

static void signals(void) {
    for (int number = 1; number < SIGRTMAX && !looks; number++) signal(number, catch);
    CHECK(caught == 0);
}

/* No two ranks have the same pid, and no two of their commands the same host name and pid. */
static void names(void) {
    static char first[128];
    char own[2][128] = {0}, all[size][2][128];
    gethostname(text, 64);
    sprintf(own[0], "%.64s %d\n", text, getpid());
    FILE *command = popen("echo $(hostname) $$", "r");
    CHECK(fgets(own[1], 128, command) && pclose(command) == 0);
    CHECK(!strcmp(own[0], looks ? first : strcpy(first, own[0])));
    MPI_Allgather(own, 256, MPI_CHAR, all, 256, MPI_CHAR, MPI_COMM_WORLD);
    for (int other = 0; other < rank; other++)
        CHECK(strcmp(strchr(all[other][0], ' '), strchr(own[0], ' ')) && strcmp(all[other][1], own[1]));
}

/* Files that are closed, open, deleted, renamed with their folder, written by a command, and only read. */
static void temporary(void) {
    static int open_log;
    static char folder[4096];
    char dots[64] = {0};
    if (!looks) {
        sprintf(folder, "%s/rankXXXXXX", getenv("TMPDIR"));
        CHECK(mkdtemp(folder) && chdir(folder) == 0 && mkdir("draft", 0750) == 0);
        put("draft/table", "w", "fixed");
        put("lock", "w", "");
        CHECK(rename("draft", "final") == 0 && symlink("final/table", "latest") == 0);
        CHECK((open_log = open("log", O_WRONLY | O_CREAT, 0640)) >= 0);
    }
    char staged[4096];
    sprintf(staged, "%s/staged", getenv("TMPDIR"));
    CHECK(!strcmp(content(staged), "by the job script"));
    memset(dots, '.', looks);
    CHECK(!strcmp(content("total"), dots) && !strcmp(content("log"), dots));
    CHECK(!strcmp(content("by-command"), dots) && !strcmp(content("latest"), "fixed"));
    CHECK((access("lock", F_OK) == 0) == (looks < 2));
    struct stat status;
    CHECK(stat("log", &status) == 0 && (status.st_mode & 0777) == 0640);
    put("total", "a", ".");
    CHECK(write(open_log, ".", 1) == 1 && system("printf . >>by-command") == 0);
    if (looks == 1) CHECK(unlink("lock") == 0);
    /* More names than a list of them may keep. */
    for (int count = 0; count < 5000 && !looks; count++) {
        char name[] = "short-livedXXXXXX";
        CHECK(close(mkstemp(name)) == 0 && unlink(name) == 0);
    }
}

/* Makes a folder and a file at its second look, and goes on adding to the file. */
static void late(void) {
    char dots[64] = {0};
    if (!looks) return;
    if (rank > 0) return;
    CHECK(chdir(getenv("TMPDIR")) == 0 && (looks > 1 || mkdir("late", 0700) == 0));
    put("late/total", "a", ".");
    CHECK(!strcmp(content("late/total"), memset(dots, '.', looks)));
}

/* Each rank adds to a file of its own, from its second look on. */
static void appends(void) {
    char path[4096], dots[64] = {0};
    sprintf(path, "%s/part-%d", getenv("TMPDIR"), rank);
    if (looks) put(path, "a", ".");
    CHECK(!strcmp(content(path), memset(dots, '.', looks)));
}

/* Each rank makes a folder and a link of its own at its second look. */
static void stages(void) {
    char folder[32], link[32];
    sprintf(folder, "stage-%d", rank), sprintf(link, "link-%d", rank);
    if (looks == 1) CHECK(chdir(getenv("TMPDIR")) == 0 && mkdir(folder, 0700) == 0 && symlink(folder, link) == 0);
}

static const char *in_temporary(const char *name) {
    static char path[4096];
    sprintf(path, "%s/%s", getenv("TMPDIR"), name);
    return path;
}

/* At its second look, each rank gives its temporary file a new name, writes through the old one, and removes that. */
static void relinks(void) {
    char old[32], new[32];
    sprintf(old, "old-%d", rank), sprintf(new, "new-%d", rank);
    if (looks > 1) return;
    CHECK(chdir(getenv("TMPDIR")) == 0 && (looks == 0 || link(old, new) == 0));
    int file = open(old, O_WRONLY | O_CREAT | O_APPEND, 0644);
    CHECK(write(file, ".", 1) == 1 && close(file) == 0 && (looks == 0 || unlink(old) == 0));
}

/* The last rank writes a temporary file, and removes it at its second look. */
static void leaves(void) {
    const char *name = in_temporary("left");
    if (rank == size - 1 && looks == 0) CHECK(close(creat(name, 0644)) == 0);
    if (rank == size - 1 && looks == 1) CHECK(unlink(name) == 0);
    if (rank == size - 1 && looks > 1) CHECK(access(name, F_OK) != 0);
}

/* A file of the job's has a second name among the temporary ones, until the second look. */
static void links_in(void) {
    if (looks == 0) CHECK(link("table", in_temporary("table")) == 0);
    if (looks == 1) CHECK(unlink(in_temporary("table")) == 0);
}

/* A statically linked command adds to a file at each look. */
static void unseen(void) {
    char dots[64] = {0};
    if (rank > 0) return;
    CHECK(!strcmp(content(in_temporary("tally")), memset(dots, '.', looks)));
    CHECK(system("./static $TMPDIR/tally") == 0);
}

/* From its second look on, the rank runs the commands in the file `orders`. */
static void obeys(void) {
    if (looks && rank == size - 1) CHECK(system(". ./orders") == 0);
    if (looks && rank == 0 && access("first-orders", F_OK) == 0) CHECK(system(". ./first-orders") == 0);
}

/* Each rank finds no file at its second look, and makes one. */
static void probes(void) {
    char name[32];
    sprintf(name, "result-%d", rank);
    if (looks != 1) return;
    CHECK(access(in_temporary(name), F_OK) != 0 || !strcmp(content(in_temporary(name)), "another's"));
    put(in_temporary(name), "a", ".");
}

/* In $TMPDIR itself: two names of one file, an attribute, a named pipe, and a folder with its mode and time. */
static void kinds(void) {
    static struct stat first;
    struct stat one, two;
    if (!looks) {
        CHECK(chdir(getenv("TMPDIR")) == 0 && mkfifo("pipe", 0600) == 0 && mkdir("folder", 0700) == 0);
        put("folder/one", "w", "");
        CHECK(link("folder/one", "two") == 0 && setxattr("two", "user.step", "7", 1, 0) == 0 && stat("two", &first) == 0);
        CHECK(chmod("folder", 0555) == 0 && utimensat(AT_FDCWD, "folder", (struct timespec[]){{5}, {5}}, 0) == 0);
    }
    put("two", "a", ".");
    CHECK(stat("folder/one", &one) == 0 && one.st_size == looks + 1 && one.st_nlink == 2);
    CHECK(one.st_ino == first.st_ino && one.st_dev == first.st_dev);
    CHECK(getxattr("folder/one", "user.step", text, 1) == 1 && text[0] == '7');
    CHECK(stat("pipe", &two) == 0 && S_ISFIFO(two.st_mode));
    CHECK(stat("folder", &two) == 0 && (two.st_mode & 0777) == 0555 && two.st_mtime == 5);
}

/* What the program has told its kernel. Its semaphore lasts until the second look. */
static void settings(void) {
    static int semaphore;
    const int batch = 3;
    int adopts;
    if (!looks) {
        CHECK(setpriority(PRIO_PROCESS, 0, 19) == 0 && sched_setscheduler(0, batch, &(struct sched_param){0}) == 0);
        CHECK(prctl(PR_SET_TIMERSLACK, 1234) == 0 && prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
        CHECK(personality(ADDR_NO_RANDOMIZE) >= 0 && (semaphore = semget(IPC_PRIVATE, 1, 0600)) >= 0);
        CHECK(semop(semaphore, &(struct sembuf){0, 1, SEM_UNDO}, 1) == 0);
    }
    if (looks == 1) CHECK(semctl(semaphore, 0, IPC_RMID) == 0);
    CHECK(getpriority(PRIO_PROCESS, 0) == 19 && sched_getscheduler(0) == batch && prctl(PR_GET_TIMERSLACK) == 1234);
    CHECK(prctl(PR_GET_CHILD_SUBREAPER, &adopts) == 0 && adopts && personality(0xffffffff) == ADDR_NO_RANDOMIZE);
}

/* The last rank maps a file for reading, and adds to its first byte at its second look. */
static void unprotects(void) {
    static volatile char *table;
    if (rank < size - 1) return;
    if (!looks) {
        int file = open("table", O_RDWR);
        CHECK((table = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0)) != MAP_FAILED && close(file) == 0);
    }
    if (looks != 1) return;
    CHECK(mprotect((void *)table, 4096, PROT_READ | PROT_WRITE) == 0 && table[0]++ == 0);
    CHECK(mprotect((void *)table, 4096, PROT_READ) == 0);
}

/* A thread sleeps whenever its keeper looks at a call. */
static void polls(void) {
    enum { CALLS = 30000, THREAD = 1 };
    struct rusage before, after;
    struct stat status;
    int file = open("table", O_RDONLY);
    CHECK(getrusage(THREAD, &before) == 0);
    for (int call = 0; call < CALLS; call += 3)
        CHECK(stat("table", &status) == 0 && stat("STOP", &status) != 0 && fstat(file, &status) == 0);
    CHECK(getrusage(THREAD, &after) == 0 && after.ru_nvcsw - before.ru_nvcsw < CALLS / 10 && close(file) == 0);
}

/* Rank 0 rewrites a temporary file, and the others read it. */
static void common(void) {
    char path[4096], words[] = {'a' + looks, 0};
    sprintf(path, "%s/common", getenv("TMPDIR"));
    if (rank == 0) put(path, "w", words);
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(!strcmp(content(path), words));
}

/* The file's first page is zeros, and its second begins with "old". */
static void mapped(void) {
    static const char *table;
    if (!looks) {
        int file = open("table", O_RDONLY);
        CHECK((table = mmap(NULL, 8192, PROT_READ, MAP_PRIVATE, file, 0)) != MAP_FAILED);
        close(file);
    }
    CHECK(!strncmp(table + 4096, "old", 3));
}

/* Ranks 0 and 1 make a window at each look, until the file `part` appears. */
static void windows(void) {
    static MPI_Comm node;
    if (!looks) MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &node);
    if (node == MPI_COMM_NULL) return;
    MPI_Win window;
    double *table;
    MPI_Win_allocate_shared(8, 8, MPI_INFO_NULL, node, &table, &window);
    MPI_Win_free(&window);
    if (access("part", F_OK) == 0) MPI_Comm_free(&node);
}

static void command(void) {
    sprintf(text, "(sleep 2; echo %d >>archive) >/dev/null 2>&1 </dev/null &", looks);
    if (looks < 2) CHECK(system(text) == 0);
}

int main(int count, char **arguments) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int goes_on = 1; goes_on; looks++) {
#define PART(name) if (!strcmp(arguments[1], #name)) name()
        PART(signals);
        PART(names);
        PART(temporary);
        PART(late);
        PART(appends);
        PART(stages);
        PART(relinks);
        PART(leaves);
        PART(links_in);
        PART(unseen);
        PART(obeys);
        PART(probes);
        PART(kinds);
        PART(settings);
        PART(unprotects);
        PART(polls);
        PART(common);
        PART(mapped);
        PART(windows);
        PART(command);
        all_say("ready");
        if (rank == 0) goes_on = fgets(text, sizeof text, stdin) != NULL;
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    all_say("ok");
    MPI_Finalize();
}
