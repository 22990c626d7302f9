/* One habit of real models, by name. It checks all that it reads, and prints how many of its calls and messages waited for home. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

#define REQUIRE(holds) \
    ((holds) ? 0 : (fprintf(stderr, "rank %d, line %d: %s (%m)\n", rank, __LINE__, #holds), MPI_Abort(MPI_COMM_WORLD, 1)))

enum { COUNT = 200, CALM = 20 };

static int rank, size;
static MPI_Comm team = MPI_COMM_WORLD;

static long waits_before;

static long waits(void) {
    char text[64] = "";
    long calls, messages;
    getxattr(".", "system.causeway.waits", text, sizeof text - 1);
    return sscanf(text, "%ld %*f %ld", &calls, &messages) == 2 ? calls + messages : -1;
}

static void meet(void) { MPI_Barrier(team); }

/* Each file is looked for and written. After a message all are read. */
static void small_files(void) {
    static int field[3000];
    char name[32];
    struct stat status;
    for (int number = 0; number < COUNT; number++) {
        sprintf(name, "field.%d.%d", number, rank);
        REQUIRE(stat(name, &status) == -1);
        FILE *file = fopen(name, "w");
        field[2999] = number;
        REQUIRE(fwrite(field, sizeof field, 1, file) == 1 && fclose(file) == 0);
    }
    meet();
    for (int number = 0; number < COUNT; number++) {
        sprintf(name, "field.%d.%d", number, rank);
        FILE *file = fopen(name, "r");
        REQUIRE(fstat(fileno(file), &status) == 0 && status.st_size == sizeof field && status.st_nlink == 1);
        REQUIRE(fread(field, sizeof field, 1, file) == 1 && field[2999] == number && fclose(file) == 0);
    }
}

/* As Fortran's status='new' does it: each name is made exclusively, here in a subdirectory, and a description follows. */
static void new_tiles(void) {
    char name[32];
    struct stat status;
    mkdir("out", 0777), mkdir("out/day", 0777), meet(), waits_before = waits();
    for (int number = 0; number < COUNT / 2; number++) {
        sprintf(name, "out/day/%d.%d.data", number, rank);
        REQUIRE(stat(name, &status) == -1);
        int file = open(name, O_RDWR | O_CREAT | O_EXCL, 0666);
        REQUIRE(fstat(file, &status) == 0 && write(file, "data", 4) == 4 && close(file) == 0);
        sprintf(name, "out/day/%d.%d.meta", number, rank);
        file = open(name, O_RDWR | O_CREAT, 0666);
        REQUIRE(fstat(file, &status) == 0 && write(file, "meta", 4) == 4 && close(file) == 0);
    }
}

/* The test has filled the file with ones. */
static void records(void) {
    long record[100];
    char name[32];
    sprintf(name, "records.%d", rank);
    int file = open(name, O_RDWR);
    for (long turn = 0; turn < 2 * COUNT; turn++) {
        off_t place = turn * 77 % COUNT * sizeof record;
        REQUIRE(pread(file, record, sizeof record, place) == sizeof record && record[0] == (turn < COUNT ? -1 : place));
        record[0] = place;
        REQUIRE(pwrite(file, record, sizeof record, place) == sizeof record);
    }
    REQUIRE(ftruncate(file, 8) == 0 && lseek(file, 0, SEEK_END) == 8 && close(file) == 0);
}

/* Each step writes a line of its log and exchanges messages. The count
 * starts after the first run of steps in which nobody waits. */
static void steps(void) {
    char name[32];
    sprintf(name, "log.%d", rank);
    int log = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    for (int calm = 0, slow = 0; calm < CALM + COUNT;) {
        long before = waits();
        REQUIRE(write(log, "step\n", 5) == 5);
        meet();
        int has_waited = waits() != before;
        MPI_Allreduce(MPI_IN_PLACE, &has_waited, 1, MPI_INT, MPI_MAX, team);
        if (has_waited && calm < CALM) calm = 0, waits_before = waits(), REQUIRE(++slow < 60);
        else calm++;
    }
}

/* Each file is made with `O_EXCL` and renamed. After a message all are read, and half removed. */
static void drafts(void) {
    char name[32], draft[32];
    for (int number = 0; number < COUNT; number++) {
        sprintf(name, "field.%d.%d", number, rank), sprintf(draft, "draft.%04d.%d", number, rank);
        FILE *file = fopen(draft, "wx");
        REQUIRE(fwrite(&number, sizeof number, 1, file) == 1 && fclose(file) == 0 && rename(draft, name) == 0);
    }
    meet();
    for (int number = 0, found; number < COUNT; number++) {
        sprintf(name, "field.%d.%d", number, rank);
        FILE *file = fopen(name, "r");
        REQUIRE(fread(&found, sizeof found, 1, file) == 1 && found == number && fclose(file) == 0);
        if (number % 2) REQUIRE(unlink(name) == 0 && access(name, F_OK) == -1);
    }
}

/* Each step reads its forcing, which stays open, and a mapped table, and exchanges messages. */
static void reread(void) {
    char byte;
    int forcing = open("forcing", O_RDWR);
    volatile char *table = mmap(NULL, 1, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    for (int step = 0; step < COUNT; step++, meet())
        REQUIRE(pread(forcing, &byte, 1, step) == 1 && byte == 'f' && *table == 't');
}

/* Each step opens its forcing, reads the next record, and exchanges messages. */
static void reopened(void) {
    char byte;
    for (long step = 0; step < COUNT; step++, meet()) {
        int forcing = open("forcing", O_RDONLY);
        REQUIRE(pread(forcing, &byte, 1, step << 12) == 1 && byte == 'f' && close(forcing) == 0);
    }
}

/* Each step opens a long forcing, reads this rank's part of the next record, computes, and exchanges messages. */
static void long_records(void) {
    long found;
    for (long record = 0; record < 40; record++, usleep(200000), meet()) {
        int forcing = open("long", O_RDONLY);
        off_t place = (record << 20) + (rank << 19);
        REQUIRE(pread(forcing, &found, sizeof found, place) == sizeof found && found == place && close(forcing) == 0);
    }
}

/* The others take steps until their logs are leased. Rank 0 then looks at one, when the test gives it a line. */
static void onlooker(void) {
    struct stat status;
    MPI_Comm_split(MPI_COMM_WORLD, rank > 0, 0, &team);
    if (rank > 0) steps();
    team = MPI_COMM_WORLD, meet();
    if (rank == 0) {
        puts("ready"), fflush(stdout), getchar();
        REQUIRE(stat("log.1", &status) == 0 && status.st_size >= 5 * COUNT);
        puts("looked"), fflush(stdout);
    }
    meet();
}

/* The test changes the forcing and makes a stop file, from outside the job. Prints the time of day at
 * which the last look began that missed one of them. */
static void outsider(void) {
    int forcing = open("forcing", O_RDONLY), has_changed = 0, has_stopped = 0;
    double missed = 0;
    for (int step = 0; !has_changed || !has_stopped; step++, usleep(5000)) {
        char byte;
        if (step == 200) puts("ready"), fflush(stdout);
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        REQUIRE(pread(forcing, &byte, 1, 0) == 1);
        has_changed = byte != 'f', has_stopped = access("STOP", F_OK) == 0;
        if (!has_changed || !has_stopped) missed = now.tv_sec + now.tv_nsec / 1e9;
    }
    printf("seen after %f\n", missed), fflush(stdout);
}

/* Five calls that must wait, and five messages. Rank 1 only listens. */
static void eager(void) {
    char name[32];
    for (int turn = 0; turn < 5; turn++, meet()) {
        sprintf(name, "folder-%d/file", turn);
        if (rank == 0) REQUIRE(mkdir(strndupa(name, 8), 0755) == 0 && write(creat(name, 0644), "a", 1) == 1);
    }
}

/* The test gives the forcing's name to another file, once all have opened it between messages. */
static void replaced(void) {
    double missed = 0;
    char byte;
    for (int step = 0; step < CALM; step++) REQUIRE(close(open("forcing", O_RDONLY)) == 0), meet();
    if (rank == 0) puts("ready"), fflush(stdout);
    do {
        struct timespec now;
        usleep(5000), clock_gettime(CLOCK_REALTIME, &now);
        int forcing = open("forcing", O_RDONLY);
        REQUIRE(read(forcing, &byte, 1) == 1 && close(forcing) == 0);
        if (byte == 'f') missed = now.tv_sec + now.tv_nsec / 1e9;
    } while (byte == 'f');
    if (rank == 0) printf("seen after %f\n", missed), fflush(stdout);
}

/* As netCDF does it: all look at the old file, open it again, and then one writes between messages. */
static void overwritten(void) {
    char byte, names[256];
    for (int look = 0; look < COUNT / 4; look++) REQUIRE(listxattr("forcing", names, sizeof names) >= 0 && close(open("forcing", O_RDONLY)) == 0);
    meet();
    int file = open("forcing", O_RDWR);
    REQUIRE(read(file, &byte, 1) == 1);
    for (int step = 0; step < COUNT; step++) meet(), REQUIRE(rank > 0 || write(file, "w", 1) == 1);
}

static void since_start(void) { waits_before = 0; }

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
    struct { const char *name; void (*run)(void); } cases[] = {CASE(small_files), CASE(new_tiles), CASE(records), CASE(steps), CASE(onlooker),
        CASE(outsider), CASE(replaced), CASE(eager), CASE(since_start),
        CASE(overwritten), CASE(drafts), CASE(reread), CASE(reopened), CASE(long_records)};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    meet(), waits_before = waits();
    for (size_t at = 0; at < sizeof cases / sizeof *cases; at++)
        if (!strcmp(argv[1], cases[at].name)) cases[at].run();
    if (rank == 0) printf("%ld\n", waits_before < 0 ? -1 : waits() - waits_before);
    MPI_Finalize();
    return 0;
}
