/* model SEED PHASES [EVERY]: ranks take turns at random file calls, and pass the turn on by a message.
 * Every rank keeps the same model of the files, and checks its own calls against it. Within a phase few ranks
 * use few names in few ways, so that they earn leases.
 * After EVERY phases the ranks wait for a line of input, with their files open, and can be moved.
 *
 * With $OUTSIDER set, a process outside the job takes turns too, and is told of them only through files.
 * It is this program, with the job's size in that variable. The ranks have 0 there. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { FOLDERS = 3, FOLDER_NAMES = 4, NAMES = FOLDERS * FOLDER_NAMES, RANKS = 8, FILES = NAMES + RANKS + 2 };
enum { BYTES_MAX = 20000, PHASE_STEPS = 60, HABIT_LOOKS = 20, HISTORY = 20 };

/* The first is no file. */
static struct file { char bytes[BYTES_MAX]; long size; int links, opens, names_lost; } files[FILES];
static struct file *named[NAMES];

/* What each rank has open, and for the rank itself the descriptor and a mapping of all that it can hold. */
static struct use { struct file *file; int appends, is_locked, descriptor, names_lost; char *mapped; } uses[RANKS];

static int rank, size, actor, is_actor;
static unsigned long state;
static long step;
static char history[HISTORY][80], data[BYTES_MAX], found[BYTES_MAX + 1];

static long pick(long count) {
    state = state * 6364136223846793005ul + 1442695040888963407ul;
    return (state >> 33) % count;
}

static void fail(int line, const char *claim) {
    fprintf(stderr, "rank %d, line %d: %s (%m), after\n", rank, line, claim);
    for (long at = step < HISTORY ? 0 : step - HISTORY + 1; at <= step; at++) fprintf(stderr, "  %s\n", history[at % HISTORY]);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

/* Only the rank whose turn it is evaluates these. */
#define CHECK(claim) (!is_actor || (claim) ? (void)0 : fail(__LINE__, #claim))
#define GIVES(call, error) CHECK((error) != 0 ? (call) == -1 && errno == (error) : (call) >= 0)

static const char *path(int name) {
    static const char *leaves[FOLDER_NAMES] = {"a.1", "b.1", "a.2", "log"}, *folders[FOLDERS] = {".", "d1", "d2"};
    static char paths[NAMES][16];
    sprintf(paths[name], "%s/%s", folders[name / FOLDER_NAMES], leaves[name % FOLDER_NAMES]);
    return paths[name];
}

static struct file *made(int name) {
    for (struct file *file = files + 1; !named[name]; file++)
        if (!file->links && !file->opens) named[name] = file, file->size = 0, file->links = 1;
    return named[name];
}

static void resize(struct file *file, long length) {
    if (length > file->size) memset(file->bytes + file->size, 0, length - file->size);
    file->size = length;
}

/* Makes up new bytes for the file at this offset, and says how many. */
static long invent(struct file *file, long offset, long most) {
    long length = most ? 1 + pick(pick(4) && most > 100 ? 100 : most) : 0;
    memset(data, 'a' + step % 26, length);
    if (offset + length > file->size) resize(file, offset + length);
    memcpy(file->bytes + offset, data, length);
    return length;
}

static int has_contents(int descriptor, struct file *file) {
    return pread(descriptor, found, sizeof found, 0) == file->size && !memcmp(found, file->bytes, file->size);
}

/* NFS keeps a removed name of an open file as a hidden one, even for processes of one machine. */
static int may_hide_names(void) { return getenv("ON_NFS") != NULL; }

static int describes(struct stat *status, struct file *file) {
    int hidden_max = may_hide_names() ? file->names_lost : 0;
    return status->st_size == file->size && status->st_nlink >= file->links && status->st_nlink <= file->links + hidden_max;
}

static void drop_name(int name) {
    if (named[name]) named[name]->links--, named[name]->names_lost++;
    named[name] = NULL;
}

static void shut(struct use *use, int name, int other) {
    if (!use->file) return;
    CHECK(munmap(use->mapped, BYTES_MAX) == 0 && close(use->descriptor) == 0);
    use->file->opens--, *use = (struct use){0};
}

static void map(struct use *use) {
    CHECK((use->mapped = mmap(NULL, BYTES_MAX, PROT_READ | PROT_WRITE, MAP_SHARED, use->descriptor, 0)) != MAP_FAILED);
}

static void reopen(struct use *use, int name, int other) {
    static const int ways[] = {0, 0, O_CREAT, O_CREAT | O_APPEND, O_CREAT | O_TRUNC, O_CREAT | O_EXCL};
    shut(use, name, other);
    int flags = ways[pick(6)], error = named[name] ? flags & O_EXCL ? EEXIST : 0 : flags & O_CREAT ? 0 : ENOENT;
    GIVES(use->descriptor = open(path(name), O_RDWR | flags, 0644), error);
    if (error) return;
    use->file = made(name), use->file->opens++, use->appends = flags & O_APPEND, use->names_lost = use->file->names_lost;
    if (flags & O_TRUNC) use->file->size = 0;
    map(use);
}

static void update(struct use *use, int name, int other) {
    if (!use->file) return;
    long offset = use->appends ? use->file->size : pick(use->file->size + 1), length = invent(use->file, offset, BYTES_MAX - offset);
    CHECK(pwrite(use->descriptor, data, length, offset) == length);
}

static void cut(struct use *use, int name, int other) {
    if (!use->file) return;
    resize(use->file, pick(BYTES_MAX));
    GIVES(ftruncate(use->descriptor, use->file->size), 0);
}

static void read_open(struct use *use, int name, int other) {
    if (use->file) CHECK(has_contents(use->descriptor, use->file));
}

/* The `fstat` lets the mapping reach all of the file. */
static void load(struct use *use, int name, int other) {
    struct stat status;
    if (!use->file) return;
    CHECK(fstat(use->descriptor, &status) == 0 && describes(&status, use->file));
    CHECK(!memcmp(use->mapped, use->file->bytes, use->file->size));
}

static void store(struct use *use, int name, int other) {
    if (!use->file) return;
    load(use, name, other);
    long offset = pick(use->file->size + 1), length = invent(use->file, offset, use->file->size - offset);
    if (is_actor) memcpy(use->mapped + offset, data, length);
}

static void toggle_lock(struct use *use, int name, int other) {
    int error = 0;
    if (!use->file) return;
    for (struct use *rival = uses; rival < uses + size; rival++)
        if (rival != use && rival->file == use->file && rival->is_locked) error = EWOULDBLOCK;
    GIVES(flock(use->descriptor, use->is_locked ? LOCK_UN : LOCK_EX | LOCK_NB), error);
    use->is_locked = !use->is_locked && !error;
}

static void write_whole(struct use *use, int name, int other) {
    int descriptor = -1;
    made(name)->size = 0;
    long length = invent(named[name], 0, BYTES_MAX);
    CHECK(write(descriptor = creat(path(name), 0644), data, length) == length && close(descriptor) == 0);
}

static void read_whole(struct use *use, int name, int other) {
    int descriptor = -1;
    GIVES(descriptor = open(path(name), O_RDONLY), named[name] ? 0 : ENOENT);
    if (named[name]) CHECK(has_contents(descriptor, named[name]) && close(descriptor) == 0);
}

static void look(struct use *use, int name, int other) {
    struct stat status;
    GIVES(stat(path(name), &status), named[name] ? 0 : ENOENT);
    if (named[name]) CHECK(describes(&status, named[name]));
}

static void remove_name(struct use *use, int name, int other) {
    GIVES(unlink(path(name)), named[name] ? 0 : ENOENT);
    drop_name(name);
}

static void move(struct use *use, int name, int other) {
    GIVES(rename(path(name), path(other)), named[name] ? 0 : ENOENT);
    if (!named[name] || named[name] == named[other]) return;
    drop_name(other), named[other] = named[name], named[name] = NULL, named[other]->names_lost++;
}

static void add_link(struct use *use, int name, int other) {
    GIVES(link(path(name), path(other)), !named[name] ? ENOENT : named[other] ? EEXIST : 0);
    if (named[name] && !named[other]) named[other] = named[name], named[other]->links++;
}

static int count_files(int folder) {
    DIR *listing = opendir(folder == 0 ? "." : folder == 1 ? "d1" : "d2");
    int count = 0;
    for (struct dirent *entry; listing && (entry = readdir(listing));) count += entry->d_type == DT_REG && !(may_hide_names() && !strncmp(entry->d_name, ".nfs", 4));
    return listing && closedir(listing) == 0 ? count : -1;
}

static void list(struct use *use, int name, int other) {
    int folder = name / FOLDER_NAMES, count = 0;
    for (int at = 0; at < FOLDER_NAMES; at++) count += named[folder * FOLDER_NAMES + at] != NULL;
    CHECK(count_files(folder) == count);
}

static void swap_folders(struct use *use, int name, int other) {
    CHECK(rename("d1", "spare") == 0 && rename("d2", "d1") == 0 && rename("spare", "d2") == 0);
    for (struct file **one = named + FOLDER_NAMES; one < named + 2 * FOLDER_NAMES; one++) {
        struct file *kept = *one;
        *one = one[FOLDER_NAMES], one[FOLDER_NAMES] = kept;
    }
}

static void remake_folder(struct use *use, int name, int other) {
    for (name = FOLDER_NAMES; name < 2 * FOLDER_NAMES; name++) remove_name(use, name, other);
    CHECK(rmdir("d1") == 0 ? mkdir("d1", 0755) == 0 : may_hide_names() && errno == ENOTEMPTY);
}

#define ACTION(name) {#name, name}
static const struct action { const char *name; void (*run)(struct use *, int name, int other); } actions[] = {
    ACTION(reopen), ACTION(reopen), ACTION(shut), ACTION(update), ACTION(update), ACTION(cut), ACTION(read_open), ACTION(load),
    ACTION(store), ACTION(toggle_lock), ACTION(write_whole), ACTION(write_whole), ACTION(read_whole), ACTION(read_whole), ACTION(look),
    ACTION(remove_name), ACTION(move), ACTION(add_link), ACTION(list), ACTION(swap_folders), ACTION(remake_folder)};
enum { ACTIONS = sizeof actions / sizeof *actions };

static void pass_turn(int next) {
    if (next != actor && rank == actor) MPI_Send(NULL, 0, MPI_INT, next, 0, MPI_COMM_WORLD);
    if (next != actor && rank == next) MPI_Recv(NULL, 0, MPI_INT, actor, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    actor = next, is_actor = rank == actor;
}

static const char *sign(const char *kind, long visit) {
    static char name[40];
    return sprintf(name, "signs/%s.%ld", kind, visit), name;
}

static int is_listed(long visit) {
    DIR *listing = opendir("signs");
    int count = 0;
    for (struct dirent *entry; (entry = readdir(listing));) count += !strcmp(entry->d_name, basename(sign("done", visit)));
    return closedir(listing), count;
}

static int lock_sign(long visit) {
    int file = open(sign("lock", visit), O_RDWR | O_CREAT, 0644);
    return flock(file, LOCK_EX) ? fail(__LINE__, "flock"), -1 : file;
}

/* The ways in which a rank can learn that the outsider's turn is over. Only the rank at home reads the index. */
enum { BY_NAME, BY_LISTING, BY_LOST_NAME, BY_LOCK, BY_INDEX, CHANNELS };

static int has_learnt(int channel, long visit, int index) {
    char byte;
    switch (channel) {
    case BY_NAME: return access(sign("done", visit), F_OK) == 0;
    case BY_LISTING: return is_listed(visit);
    case BY_LOST_NAME: return access(sign("go", visit), F_OK) == -1;
    case BY_LOCK: return close(lock_sign(visit)) == 0;
    default: return pread(index, &byte, 1, visit) == 1;
    }
}

static void act(const struct action *action, int name, int other) {
    sprintf(history[step % HISTORY], "%ld: rank %d, %s %s %s", step, actor, action->name, path(name), path(other));
    action->run(&uses[actor], name, other);
}

/* The last actor reads its file between messages until that is a habit. The outsider changes it, and the actor reads it again. */
static void visit_outsider(int name, int other) {
    static const struct action changes[] = {ACTION(write_whole), ACTION(write_whole), ACTION(remove_name), ACTION(move)};
    static long visit;
    static int index = -1, lock = -1;
    int reader = actor, channel = visit % CHANNELS, learner = channel == BY_INDEX || !pick(3) ? 0 : reader;
    if (index < 0) index = open("signs/index", O_RDWR | O_CREAT, 0644);
    for (int at = 0; at < NAMES; at++) name = named[at] && named[at] == uses[reader].file ? at : name;
    /* An outsider is owed only what was synced or closed. */
    for (int next = 0; next < size; next++) pass_turn(next), CHECK(!uses[next].file || fsync(uses[next].descriptor) == 0);
    pass_turn(reader);
    if (!named[name]) write_whole(NULL, name, other);
    for (int look = 0; look < HABIT_LOOKS; look++) {
        pass_turn(0), pass_turn(reader), read_open(&uses[reader], name, other), read_whole(NULL, name, other);
        if (is_actor) usleep(25000);
    }
    pass_turn(learner);
    CHECK(mkdir(sign("go", visit), 0755) == 0);

    actor = size, is_actor = rank == actor;
    while (is_actor && access(sign("go", visit), F_OK)) usleep(1000);
    act(&changes[pick(4)], name, other);
    if (is_actor) {
        int held = lock;
        lock = lock_sign(visit + 1), close(held);
        CHECK(rename(strdupa(sign("go", visit)), strdupa(sign("done", visit))) == 0 && pwrite(index, "", 1, visit) == 1);
    }

    actor = learner, is_actor = rank == actor;
    while (is_actor && !has_learnt(channel, visit, index)) usleep(1000);
    pass_turn(reader), read_open(&uses[reader], name, other), read_whole(NULL, name, other);
    CHECK(printf("visit %ld agrees\n", visit) > 0 && fflush(stdout) == 0);
    visit++;
}

static void phase(void) {
    int habits[4], ranks[2], names[4], pause = pick(2) * pick(10000);
    for (int at = 0; at < 4; at++) habits[at] = pick(ACTIONS), ranks[at % 2] = pick(size), names[at] = pick(NAMES);
    for (int turn = 0; turn < PHASE_STEPS; turn++, step++) {
        int is_odd = !pick(6);
        if (!pick(3)) pass_turn(pick(size));
        pass_turn(is_odd ? pick(size) : ranks[pick(2)]);
        const struct action *action = &actions[is_odd ? pick(ACTIONS) : habits[pick(4)]];
        int name = is_odd ? pick(NAMES) : names[pick(4)], other = names[pick(4)];
        act(action, name, other);
        if (getenv("OUTSIDER") && turn == PHASE_STEPS - 1) visit_outsider(name, other);
        if (is_actor) usleep(pause);
    }
}

/* Leaves a rank with an open file, and nothing that would stop its move: a lock, a mapping or a lost name. */
static void get_ready(struct use *use) {
    while (!use->file || use->is_locked || use->names_lost != use->file->names_lost) reopen(use, pick(NAMES), 0);
    CHECK(munmap(use->mapped, BYTES_MAX) == 0);
}

static void await_input(void) {
    for (int next = 0; next < size; next++) pass_turn(next), get_ready(&uses[next]);
    pass_turn(0);
    CHECK(printf("waiting at step %ld\n", step) > 0 && fflush(stdout) == 0 && getchar() == '\n');
    for (int next = 0; next < size; next++) pass_turn(next), map(&uses[next]), load(&uses[next], 0, 0);
}

static int stand_outside(char **words) {
    rank = size, state = atol(words[1]);
    while (chdir(words[1])) usleep(1000);
    while (access("signs", F_OK)) usleep(1000);
    for (int done = 0; done < atoi(words[2]); done++) phase();
    return 0;
}

int main(int count, char **words) {
    if (getenv("OUTSIDER") && (size = atoi(getenv("OUTSIDER")))) return stand_outside(words);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    state = atol(words[1]), is_actor = rank == actor;
    CHECK(size <= RANKS && mkdir(words[1], 0755) == 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (chdir(words[1])) fail(__LINE__, "chdir");
    CHECK(mkdir("d1", 0755) == 0 && mkdir("d2", 0755) == 0 && mkdir("signs", 0755) == 0);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int done = 0; done < atoi(words[2]); done++) {
        if (count > 3 && done > 0 && done % atoi(words[3]) == 0) await_input();
        phase();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("%ld steps agree\n", step);
    MPI_Finalize();
    return 0;
}
