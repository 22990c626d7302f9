/* groups SEED [STEPS...]
 *
 * Random groups of a host's ranks share random objects, have random children, and fold all that they see of them into one digest. Each phase
 * replaces some objects, and then steps until a line comes on standard input, or for as many steps as an argument says.
 * The digest depends only on the seed and the steps. */
#include "check.h"
#include <fcntl.h>
#include <poll.h>
#include <semaphore.h>
#include <spawn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { PHASES = 4, OBJECTS = 16, PAGE = 4096, WORDS = PAGE / 8, PAGES_MAX = 300, BLOCK_WORDS = 10000, TAPE = 200, ADDITIONS = 3000, SIGNALS = 24, HOST_MAX = 64 };
enum kind { WINDOW, POSIX, SEMAPHORE, SYSTEM_V_SEGMENT, SYSTEM_V_SET, ANONYMOUS, MEMFD, PAIR, EVENT, HELPER, ENDED_CHILD, KINDS };

struct object {
    enum kind kind;
    MPI_Comm group;
    MPI_Win window;
    sem_t *semaphore;
    /* Empty once it has been unlinked. */
    char name[64];
    /* This rank maps `pages` from `first`, and may have a descriptor for all `bytes`. */
    uint64_t *view;
    long first, pages, bytes;
    int descriptor, may_write;
    /* Where a pair or an event is written to and read from, and an epoll that watches the second. */
    int ends[2], poll;
    /* Of a System V object. A segment may have been removed as soon as all had attached it. */
    int key, id, is_removed;
    /* A helper has the other ends of two pipes, and shares the offset of the `tape`. */
    int child, tape, unanswered;
};

static struct object objects[OBJECTS];
static int rank, host_rank;
static char *program;
static MPI_Comm host;
/* All of a host's ranks draw the same from the first, and each its own from the second. */
static uint64_t common, own, digest;

static uint64_t draw(uint64_t *state, uint64_t limit) {
    uint64_t value = *state += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    return ((value ^ value >> 27) * 0x94d049bb133111eb >> 8) % limit;
}

static void see(uint64_t value) { digest = (digest ^ value) * 0x100000001b3 + (digest >> 40); }

/* Maps some of the file, or none, and keeps the descriptor or not. */
static void hold(struct object *object, int file) {
    long whole = object->bytes / PAGE, keeps = draw(&own, 3) == 0;
    object->first = draw(&own, 2) ? 0 : draw(&own, whole);
    object->pages = keeps && draw(&own, 2) ? 0 : 1 + draw(&own, whole - object->first);
    object->may_write = draw(&own, 4) > 0;
    if (object->pages) {
        int access = object->may_write ? PROT_READ | PROT_WRITE : PROT_READ;
        object->view = mmap(NULL, object->pages * PAGE, access, MAP_SHARED, file, object->first * PAGE);
        CHECK(object->view != MAP_FAILED);
    }
    if (keeps) CHECK(lseek(object->descriptor = file, draw(&own, 1000), SEEK_SET) >= 0);
    else close(file);
}

/* Answers each word with a block that depends on all so far, in one write that is longer than a pipe. */
static int be_helper(void) {
    static uint64_t block[BLOCK_WORDS];
    int parent = getppid(), group = getpgrp(), leads_session = getsid(0) == getpid();
    for (uint64_t word; read(0, &word, 8) == 8;) {
        see(word);
        for (int at = 0; at < BLOCK_WORDS; at++) block[at] = digest + at;
        CHECK(write(TAPE, &word, 1) == 1 && write(1, block, sizeof block) == sizeof block);
        CHECK(getppid() == parent && getpgrp() == group && (getsid(0) == getpid()) == leads_session);
    }
    return digest % 100;
}

static int start(const char *script, posix_spawn_file_actions_t *actions) {
    int child;
    char *words[] = {draw(&own, 2) ? "bash" : "sh", "-c", (char *)script, program, NULL};
    CHECK(posix_spawnp(&child, words[0], actions, NULL, words, environ) == 0);
    return child;
}

/* A forked child must not keep shared memory, an epoll, or another helper's pipe. */
static void forget(struct object *object) {
    if (object->pages && object->view) munmap((void *)((long)object->view & -PAGE), object->pages * PAGE);
    if (object->semaphore) sem_close(object->semaphore);
    if (object->poll) close(object->poll);
    if (object->kind == HELPER && object->child) close(object->ends[0]), close(object->ends[1]);
}

static void start_helper(struct object *object) {
    const char *scripts[] = {"exec $0 helper", "$0 helper; exit $(($? + 1))", "cat | $0 helper | cat", "exec setsid $0 helper",
                             "(timeout 3000 $0 helper; exit $?); exit $?"};
    int to[2], from[2];
    posix_spawn_file_actions_t actions;
    CHECK(!pipe2(to, O_CLOEXEC) && !pipe2(from, O_CLOEXEC) && !posix_spawn_file_actions_init(&actions));
    CHECK((object->tape = open("/tmp", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)) >= 0);
    posix_spawn_file_actions_adddup2(&actions, to[0], 0);
    posix_spawn_file_actions_adddup2(&actions, from[1], 1);
    posix_spawn_file_actions_adddup2(&actions, object->tape, TAPE);
    int way = draw(&own, 6);
    object->child = way < 5 ? start(scripts[way], &actions) : fork();
    if (object->child == 0) {
        for (int at = 0; at < OBJECTS; at++) forget(&objects[at]);
        CHECK(dup2(to[0], 0) == 0 && dup2(from[1], 1) == 1 && dup2(object->tape, TAPE) == TAPE);
        for (int at = 0; at < 2; at++) close(to[at]), close(from[at]);
        _exit(be_helper());
    }
    CHECK(!close(to[0]) && !close(from[1]) && !posix_spawn_file_actions_destroy(&actions));
    object->ends[0] = to[1], object->ends[1] = from[0];
}

/* The answer waits for a whole step, so that each stop finds helpers in the middle of a write. */
static void take_answer(struct object *object) {
    static uint64_t block[BLOCK_WORDS];
    for (long done = 0, count; object->unanswered && done < (long)sizeof block; done += count)
        CHECK((count = read(object->ends[1], (char *)block + done, sizeof block - done)) > 0);
    for (int at = 0; object->unanswered && at < BLOCK_WORDS; at++) see(block[at]);
    see(lseek(object->tape, 1, SEEK_CUR));
    object->unanswered = 0;
}

static void end_child(struct object *object) {
    int status;
    if (object->kind == HELPER) {
        take_answer(object);
        CHECK(!close(object->ends[0]) && read(object->ends[1], &status, 1) == 0 && !close(object->ends[1]) && !close(object->tape));
    }
    CHECK(waitpid(object->child, &status, 0) == object->child);
    see(status);
}

static int get_system_v(struct object *object, int flags) {
    return object->kind == SYSTEM_V_SET ? semget(object->key, 2, flags) : shmget(object->key, object->pages * PAGE, flags);
}

static void attach(struct object *object, int place) {
    object->may_write = draw(&own, 4) > 0;
    CHECK((object->view = shmat(object->id, NULL, object->may_write ? 0 : SHM_RDONLY)) != (void *)-1);
    MPI_Barrier(object->group);
    if ((object->is_removed = draw(&common, 2)) && place == 0) CHECK(shmctl(object->id, IPC_RMID, NULL) == 0);
}

/* Its key and its id must still lead to it. */
static void use_id_and_remove(struct object *object) {
    int place;
    struct shmid_ds segment = {0};
    struct semid_ds set = {0};
    MPI_Comm_rank(object->group, &place);
    CHECK(object->key == IPC_PRIVATE || object->is_removed || get_system_v(object, 0) == object->id);
    CHECK(!(object->kind == SYSTEM_V_SET ? semctl(object->id, 0, IPC_STAT, &set) : shmctl(object->id, IPC_STAT, &segment)));
    see(segment.shm_perm.mode), see(segment.shm_segsz), see(set.sem_perm.mode), see(set.sem_nsems), see(!set.sem_otime);
    MPI_Barrier(object->group);
    if (place == 0) CHECK(!(object->kind == SYSTEM_V_SET ? semctl(object->id, 0, IPC_RMID) : shmctl(object->id, IPC_RMID, NULL)));
}

static void make(struct object *object, int number) {
    *object = (struct object){.kind = draw(&common, KINDS), .descriptor = -1, .may_write = 1};
    object->pages = 1 + draw(&common, PAGES_MAX);
    object->bytes = object->pages * PAGE + draw(&common, 2) * draw(&common, PAGE);
    int place, maker = getpid(), groups = 1 + draw(&common, 3), file, unit;
    int colour = object->kind >= ANONYMOUS ? host_rank : draw(&own, groups);
    MPI_Comm_split(host, colour, draw(&own, 100), &object->group);
    MPI_Comm_rank(object->group, &place);
    MPI_Bcast(&maker, 1, MPI_INT, 0, object->group);
    char name[64];
    sprintf(name, "/causeway-test-%d-%d", maker, number);
    int keeps_name = draw(&common, 2) && (object->kind == POSIX || object->kind == SEMAPHORE);
    if (keeps_name) strcpy(object->name, name);
    MPI_Aint size;
    switch (object->kind) {
    case WINDOW:
        MPI_Win_allocate_shared(place ? 0 : object->pages * PAGE, 8, MPI_INFO_NULL, object->group, &object->view, &object->window);
        MPI_Win_shared_query(object->window, 0, &size, &unit, &object->view);
        break;
    case POSIX:
        if (place == 0) CHECK((file = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0 && !ftruncate(file, object->bytes));
        MPI_Barrier(object->group);
        if (place > 0) CHECK((file = shm_open(name, O_RDWR, 0)) >= 0);
        MPI_Barrier(object->group);
        if (place == 0 && !keeps_name) CHECK(shm_unlink(name) == 0);
        hold(object, file);
        break;
    case SEMAPHORE:
        if (place == 0) CHECK((object->semaphore = sem_open(name, O_CREAT | O_EXCL, 0600, 0)) != SEM_FAILED);
        MPI_Barrier(object->group);
        if (place > 0) CHECK((object->semaphore = sem_open(name, 0)) != SEM_FAILED);
        MPI_Barrier(object->group);
        if (place == 0 && !keeps_name) CHECK(sem_unlink(name) == 0);
        object->pages = 0;
        break;
    case SYSTEM_V_SEGMENT:
    case SYSTEM_V_SET:
        object->key = draw(&common, 2) ? IPC_PRIVATE : maker << 8 | number;
        if (place == 0) CHECK((object->id = get_system_v(object, IPC_CREAT | IPC_EXCL | 0640)) >= 0);
        MPI_Bcast(&object->id, 1, MPI_INT, 0, object->group);
        if (object->kind == SYSTEM_V_SET) object->pages = 0;
        else attach(object, place);
        break;
    case ANONYMOUS:
        object->view = mmap(NULL, object->pages * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        CHECK(object->view != MAP_FAILED);
        break;
    case PAIR:
    case EVENT:
        if (object->kind == PAIR) CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, object->ends) == 0);
        else object->ends[1] = dup(object->ends[0] = eventfd(0, EFD_NONBLOCK | (draw(&own, 2) ? EFD_SEMAPHORE : 0)));
        struct epoll_event event = {EPOLLIN, {.u64 = draw(&own, UINT64_MAX)}};
        CHECK(epoll_ctl(object->poll = epoll_create1(EPOLL_CLOEXEC), EPOLL_CTL_ADD, object->ends[1], &event) == 0);
        object->pages = 0;
        break;
    case HELPER:
    case ENDED_CHILD:
        if (object->kind == HELPER) start_helper(object);
        else object->child = start(draw(&own, 2) ? "exit 7" : "kill -USR1 $$", NULL);
        object->pages = 0;
        break;
    default:
        CHECK((file = memfd_create("table", 0)) >= 0 && ftruncate(file, object->bytes) == 0);
        hold(object, file);
    }
}

/* What a name leads to must be what the ranks have. */
static void use_name_and_unlink(struct object *object) {
    int place, value = 0, file;
    uint64_t word = 0;
    MPI_Comm_rank(object->group, &place);
    if (object->kind == POSIX) {
        CHECK((file = shm_open(object->name, O_RDONLY, 0)) >= 0);
        CHECK(pread(file, &word, 8, draw(&own, object->bytes / PAGE) * PAGE) == 8 && close(file) == 0);
    } else {
        sem_t *again = sem_open(object->name, 0);
        CHECK(again != SEM_FAILED && !sem_getvalue(again, &value) && !sem_close(again));
    }
    see(word), see(value);
    MPI_Barrier(object->group);
    if (place == 0) CHECK((object->kind == POSIX ? shm_unlink : sem_unlink)(object->name) == 0);
}

static void unmake(struct object *object) {
    if (object->child) end_child(object);
    if (object->kind == SYSTEM_V_SEGMENT || object->kind == SYSTEM_V_SET) use_id_and_remove(object);
    if (*object->name) use_name_and_unlink(object);
    if (object->kind == WINDOW) MPI_Win_free(&object->window);
    else if (object->kind == SEMAPHORE) CHECK(sem_close(object->semaphore) == 0);
    else if (object->pages) CHECK(munmap(object->view, object->pages * PAGE) == 0);
    if (object->descriptor >= 0) CHECK(close(object->descriptor) == 0);
    if (object->poll) CHECK(!close(object->poll) && !close(object->ends[0]) && !close(object->ends[1]));
    MPI_Comm_free(&object->group);
}

/* Each rank has a word of its own in each page, and all add to the first. A snapshot that cut through that would miscount. */
static void change(struct object *object) {
    int place, size;
    MPI_Comm_rank(object->group, &place);
    MPI_Comm_size(object->group, &size);
    if (object->kind == HELPER) take_answer(object);
    if (object->kind == HELPER && (object->unanswered = draw(&own, 3) > 0))
        CHECK(write(object->ends[0], &(uint64_t){draw(&own, UINT64_MAX)}, 8) == 8);
    if (object->semaphore && place == 0)
        for (int posts = 0; posts < size; posts++) CHECK(!usleep(200) && !sem_post(object->semaphore));
    if (object->semaphore && place > 0) CHECK(sem_wait(object->semaphore) == 0);
    if (object->kind == SYSTEM_V_SET) {
        struct sembuf operations[] = {{0, place == 0 ? size : -1}, {1, draw(&own, 2) + 1}};
        CHECK(semop(object->id, operations, 2) == 0);
    }
    if (object->pages && object->may_write) {
        uint64_t *page = object->view + draw(&own, object->pages) * WORDS;
        page[1 + host_rank] = draw(&own, UINT64_MAX);
        for (int count = 0; count < ADDITIONS; count++) atomic_fetch_add((_Atomic uint64_t *)page, 1);
    }
    if (object->poll && draw(&own, 3) == 0) CHECK(write(object->ends[0], &(uint64_t){1 + draw(&own, 2)}, 8) == 8);
    if (object->descriptor >= 0) {
        uint64_t value = draw(&own, UINT64_MAX);
        CHECK(pwrite(object->descriptor, &value, 8, draw(&own, object->bytes / PAGE) * PAGE + 8 * (100 + host_rank)) == 8);
    }
}

static void look(struct object *object, int at_all) {
    int value = 0;
    CHECK(!object->semaphore || sem_getvalue(object->semaphore, &value) == 0);
    see(value);
    if (object->kind == SYSTEM_V_SET) {
        see(semctl(object->id, 0, GETVAL)), see(value = semctl(object->id, 1, GETVAL));
        /* A value cannot pass 32,767. */
        MPI_Barrier(object->group);
        CHECK(value < 20000 || semctl(object->id, 0, SETALL, (unsigned short[2]){0}) == 0);
    }
    struct epoll_event event = {0};
    uint64_t unread[4] = {0};
    if (object->poll) see(epoll_wait(object->poll, &event, 1, 0)), see(event.data.u64);
    if (object->poll && draw(&own, 2)) see(read(object->ends[1], unread, sizeof unread)), see(unread[0]), see(unread[1]);
    long first = at_all || !object->pages ? 0 : draw(&own, object->pages), count = at_all ? object->pages : object->pages > 0;
    for (long at = first * WORDS; at < (first + count) * WORDS; at++) see(object->view[at]);
    if (object->descriptor >= 0) {
        struct stat status;
        uint64_t page[WORDS] = {0};
        CHECK(fstat(object->descriptor, &status) == 0);
        see(status.st_size), see(status.st_mode), see(lseek(object->descriptor, 1, SEEK_CUR));
        see(pread(object->descriptor, page, PAGE, draw(&own, object->bytes / PAGE + 1) * PAGE));
        for (int at = 0; at < WORDS; at++) see(page[at]);
    }
}

/* Random pairs signal each other in random ways. Real-time signals are counted, so one that is lost hangs its receiver,
 * and one that comes twice is left over. They stay pending for a whole step, so that each stop meets some. */
static int awaited;

static void send_signals(void) {
    int size, pids[HOST_MAX], own_pid = getpid();
    MPI_Comm_size(host, &size);
    MPI_Allgather(&own_pid, 1, MPI_INT, pids, 1, MPI_INT, host);
    for (int count = 0; count < SIGNALS; count++) {
        int from = draw(&common, size), to = draw(&common, size), way = draw(&common, 4), pid = pids[to];
        awaited += to == host_rank;
        if (from != host_rank) continue;
        CHECK(!(way == 0 ? kill(pid, SIGRTMIN) : way == 1 ? syscall(SYS_kill, pid, SIGRTMIN)
              : way == 2 ? syscall(SYS_tgkill, pid, pid, SIGRTMIN) : sigqueue(pid, SIGRTMIN, (union sigval){count})));
    }
}

static void take_signals(void) {
    int size, pids[HOST_MAX], own_pid = getpid();
    MPI_Comm_size(host, &size);
    MPI_Allgather(&own_pid, 1, MPI_INT, pids, 1, MPI_INT, host);
    sigset_t wanted;
    siginfo_t info;
    sigemptyset(&wanted), sigaddset(&wanted, SIGRTMIN);
    uint64_t sum = 0;
    for (; awaited > 0; awaited--) {
        CHECK(sigwaitinfo(&wanted, &info) == SIGRTMIN && info.si_uid == getuid());
        uint64_t from = 0;
        while (pids[from] != info.si_pid) CHECK(++from < (uint64_t)size);
        uint64_t facts = from << 32 | (uint8_t)info.si_code << 16 | (info.si_code == SI_QUEUE ? info.si_value.sival_int : 0);
        sum += draw(&facts, UINT64_MAX);
    }
    see(sum);
    CHECK(sigtimedwait(&wanted, &info, &(struct timespec){0}) < 0);
}

/* ADIOS2 makes one at each write, so a stop may fall into that. */
static void use_passing_window(void) {
    uint64_t *word;
    MPI_Win window;
    MPI_Win_allocate_shared(host_rank ? 0 : 8, 8, MPI_INFO_NULL, host, &word, &window);
    MPI_Win_shared_query(window, 0, &(MPI_Aint){0}, &(int){0}, &word);
    if (host_rank == 0) *word = digest;
    MPI_Win_fence(0, window);
    see(*word);
    MPI_Win_free(&window);
}

static int has_line(void) {
    char byte;
    return poll(&(struct pollfd){0, POLLIN}, 1, 5) == 1 && read(0, &byte, 1) == 1;
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "helper")) return be_helper();
    program = arguments[0];
    sigset_t blocked;
    sigemptyset(&blocked), sigaddset(&blocked, SIGRTMIN), sigprocmask(SIG_BLOCK, &blocked, NULL);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
    MPI_Comm_rank(host, &host_rank);
    common = atol(arguments[1]) * 1000 + rank - host_rank, own = ~(common * 1000 + rank);
    long steps[PHASES] = {0};
    for (int phase = 0; phase < PHASES; phase++) {
        for (int at = 0; at < OBJECTS; at++) {
            if (phase > 0 && draw(&common, 3) > 0) continue;
            if (phase > 0) unmake(&objects[at]);
            make(&objects[at], phase * OBJECTS + at);
        }
        for (int has_ended = 0; !has_ended;) {
            use_passing_window();
            take_signals();
            send_signals();
            MPI_Barrier(host);
            for (int at = 0; at < OBJECTS; at++) change(&objects[at]);
            MPI_Barrier(host);
            for (int at = 0; at < OBJECTS; at++) look(&objects[at], 0);
            steps[phase]++;
            if (rank == 0 && count == 2) fprintf(stderr, "phase %d\n", phase);
            if (rank == 0) has_ended = count == 2 ? has_line() : steps[phase] == atol(arguments[2 + phase]);
            MPI_Bcast(&has_ended, 1, MPI_INT, 0, MPI_COMM_WORLD);
        }
        for (int at = 0; at < OBJECTS; at++) look(&objects[at], 1);
        MPI_Barrier(host);
    }
    for (int at = 0; at < OBJECTS; at++) unmake(&objects[at]);
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%lx after %ld %ld %ld %ld\n", digest, steps[0], steps[1], steps[2], steps[3]);
    MPI_Finalize();
}
