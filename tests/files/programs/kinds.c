/* The rarer kinds of file, and the numbers of files through moves. It prints "ready" wherever it may be moved. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#define REQUIRE(holds) \
    ((holds) ? 0 : (fprintf(stderr, "line %d: %s (%m)\n", __LINE__, #holds), MPI_Abort(MPI_COMM_WORLD, 1)))

enum { STAYS = 5, FILES = 30 };

static void pause_for_test(void) { puts("ready"), fflush(stdout), REQUIRE(getchar() == '\n'); }

static struct stat first[STAYS * FILES];

static void check_entry(struct dirent *entry) {
    REQUIRE(entry->d_name[0] == '.' || entry->d_ino == first[atoi(entry->d_name)].st_ino);
}

/* Each stay makes and closes files. One listing is half read at each move. */
static void numbers(void) {
    char name[32];
    struct stat now, directory;
    REQUIRE(mkdir("made", 0755) == 0);
    for (int stay = 1; stay <= STAYS; stay++) {
        for (int at = (stay - 1) * FILES; at < stay * FILES; at++) {
            sprintf(name, "made/%d", at);
            REQUIRE(close(creat(name, 0644)) == 0 && stat(name, &first[at]) == 0);
        }
        /* Home may give the removed file's number to the directory. */
        REQUIRE(close(creat("brief", 0644)) == 0 && unlink("brief") == 0);
        REQUIRE(mkdir("later", 0755) == 0 && stat("later", &directory) == 0);
        DIR *listing = opendir("made");
        for (int at = 0; at < FILES / 2; at++) check_entry(readdir(listing));
        pause_for_test();
        for (struct dirent *entry; (entry = readdir(listing));) check_entry(entry);
        closedir(listing), listing = opendir("made");
        for (int at = 0; at < stay * FILES + 2; at++) check_entry(readdir(listing));
        closedir(listing);
        struct dirent **entries;
        REQUIRE(scandir("made", &entries, NULL, alphasort) == stay * FILES + 2);
        for (int at = 0; at < stay * FILES; at++) {
            sprintf(name, "made/%d", at), check_entry(entries[at + 2]);
            REQUIRE(stat(name, &now) == 0 && now.st_dev == first[at].st_dev && now.st_ino == first[at].st_ino);
        }
        REQUIRE(stat("later", &now) == 0 && now.st_ino == directory.st_ino && rmdir("later") == 0);
    }
}

/* Home's file system may give the number of a scratch file's copy to the next file, in any directory. */
static void recycle(int flags) {
    struct stat now;
    char name[32];
    for (int stay = 0; stay < STAYS; stay++) {
        int scratch[FILES];
        for (int at = 0; at < FILES; at++) scratch[at] = open(".", O_TMPFILE | O_RDWR, 0600);
        pause_for_test();
        for (int at = 0; at < stay * FILES; at++)
            sprintf(name, "%d", at), REQUIRE(stat(name, &now) == 0 && now.st_ino == first[at].st_ino);
        for (int at = stay * FILES; at < (stay + 1) * FILES; at++) {
            sprintf(name, "%d", at), close(scratch[at % FILES]);
            REQUIRE(close(open(name, O_WRONLY | O_CREAT | flags, 0644)) == 0 && stat(name, &first[at]) == 0);
        }
    }
}

static void recycled(void) { recycle(O_TRUNC); }

/* A mount waits for home to make these, and so gives them home's numbers. */
static void recycled_exclusively(void) { recycle(O_EXCL); }

static void scratch(void) {
    for (int at = 0; at < 4; at++) REQUIRE(open(".", O_TMPFILE | O_RDWR, 0600) >= 0);
    pause_for_test();
}

static void publish(int file, const char *name) {
    char link[32], text[8] = "";
    struct stat status;
    sprintf(link, "/proc/self/fd/%d", file);
    REQUIRE(fstat(file, &status) == 0 && status.st_nlink == 0 && write(file, "cd", 2) == 2);
    REQUIRE(linkat(AT_FDCWD, link, AT_FDCWD, name, AT_SYMLINK_FOLLOW) == 0 && close(file) == 0);
    REQUIRE(stat(name, &status) == 0 && status.st_nlink == 1 && (status.st_mode & 0777) == 0640);
    REQUIRE(read(file = open(name, O_RDONLY), text, 7) == 4 && !strcmp(text, "abcd") && close(file) == 0);
}

static int begin_unnamed(void) {
    int file = open(".", O_TMPFILE | O_RDWR, 0640);
    REQUIRE(write(file, "ab", 2) == 2);
    return file;
}

static void unnamed(void) {
    for (int stay = 0; stay < STAYS; stay++) {
        char name[32];
        sprintf(name, "at-once-%d", stay), publish(begin_unnamed(), name);
        int file = begin_unnamed();
        pause_for_test();
        sprintf(name, "moved-%d", stay), publish(file, name);
    }
}

static void attributes(void) {
    char value[64];
    int file = creat("marked", 0644);
    for (char stay = 0; stay < STAYS; stay++) {
        REQUIRE(fsetxattr(file, "user.stay", &stay, 1, XATTR_CREATE) == 0 && setxattr(".", "user.top", "ab", 2, 0) == 0);
        pause_for_test();
        REQUIRE(setxattr("marked", "user.stay", "", 0, XATTR_CREATE) == -1 && errno == EEXIST);
        REQUIRE(getxattr("marked", "user.stay", value, sizeof value) == 1 && value[0] == stay);
        REQUIRE(getxattr(".", "user.top", NULL, 0) == 2 && getxattr(".", "user.top", value, 1) == -1 && errno == ERANGE);
        REQUIRE(memmem(value, listxattr("marked", value, sizeof value), "user.stay", sizeof "user.stay"));
        REQUIRE(removexattr("marked", "user.stay") == 0 && removexattr(".", "user.top") == 0);
        REQUIRE(fgetxattr(file, "user.stay", value, sizeof value) == -1 && errno == ENODATA);
    }
}

static void pipes(void) {
    struct sockaddr_un address = {AF_UNIX, "socket"};
    struct stat status;
    for (int stay = 0; stay < STAYS; stay++) {
        REQUIRE(mkfifo("pipe", 0600) == 0 && system("echo a > pipe & test $(cat pipe) = a") == 0);
        int end = socket(AF_UNIX, SOCK_DGRAM, 0);
        char byte;
        REQUIRE(bind(end, (void *)&address, sizeof address) == 0);
        REQUIRE(sendto(end, "b", 1, 0, (void *)&address, sizeof address) == 1 && read(end, &byte, 1) == 1 && close(end) == 0);
        pause_for_test();
        REQUIRE(stat("pipe", &status) == 0 && S_ISFIFO(status.st_mode) && unlink("pipe") == 0);
        REQUIRE(stat("socket", &status) == 0 && S_ISSOCK(status.st_mode) && unlink("socket") == 0);
    }
}

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
    struct { const char *name; void (*run)(void); } cases[] = {CASE(numbers), CASE(recycled), CASE(recycled_exclusively),
        CASE(scratch), CASE(unnamed), CASE(attributes), CASE(pipes)};
    MPI_Init(&argc, &argv);
    umask(022);
    for (size_t at = 0; at < sizeof cases / sizeof *cases; at++)
        if (!strcmp(argv[1], cases[at].name)) cases[at].run(), printf("%s holds\n", argv[1]);
    MPI_Finalize();
    return 0;
}
