/* In each step a host's first rank hands its own world rank to the others, in the way that the argument names.
   Every host uses the same name or key, as it may on a machine of its own. */
#include "steps.h"

#include <fcntl.h>
#include <mqueue.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>

static MPI_Comm host;
static int place, size, leader;
static char name[64];
static key_t key;

/* The first rank has made the thing, exclusively, and so have those of all other hosts. */
static void made(void) { MPI_Barrier(MPI_COMM_WORLD); }

/* Says whether to remove it, now that all have used it. */
static int used(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    return place == 0;
}

static int in_window(void) {
    static MPI_Win window = MPI_WIN_NULL;
    int *value;
    if (window == MPI_WIN_NULL) MPI_Win_allocate_shared(sizeof(int), 1, MPI_INFO_NULL, host, &value, &window);
    MPI_Win_shared_query(window, 0, &(MPI_Aint){0}, &(int){0}, &value);
    if (place == 0) *value = leader;
    MPI_Win_fence(0, window);
    return *value;
}

static int in_file(void) {
    char path[80];
    int value, file;
    sprintf(path, "/tmp%s", name);
    if (place == 0) CHECK((file = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0600)) >= 0 && write(file, &leader, 4) == 4 && !close(file));
    made();
    CHECK((file = open(path, O_RDONLY)) >= 0 && read(file, &value, 4) == 4 && !close(file));
    used();
    return value;
}

static int in_segment(void) {
    int file, *page;
    if (place == 0) CHECK((file = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0 && write(file, &leader, 4) == 4 && !close(file));
    made();
    CHECK((file = shm_open(name, O_RDWR, 0)) >= 0);
    CHECK((page = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED);
    int value = *page;
    CHECK(!munmap(page, 4) && !close(file));
    if (used()) CHECK(!shm_unlink(name));
    return value;
}

static int in_semaphore(void) {
    sem_t *semaphore;
    int value;
    if (place == 0) CHECK((semaphore = sem_open(name, O_CREAT | O_EXCL, 0600, leader)) != SEM_FAILED && !sem_close(semaphore));
    made();
    CHECK((semaphore = sem_open(name, 0)) != SEM_FAILED && !sem_getvalue(semaphore, &value) && !sem_close(semaphore));
    if (used()) CHECK(!sem_unlink(name));
    return value;
}

static int in_queue(void) {
    struct mq_attr how = {.mq_maxmsg = 1, .mq_msgsize = 100 + leader};
    mqd_t queue;
    if (place == 0) CHECK((queue = mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, &how)) >= 0 && !mq_close(queue));
    made();
    CHECK((queue = mq_open(name, O_RDWR)) >= 0 && !mq_getattr(queue, &how) && !mq_close(queue));
    if (used()) CHECK(!mq_unlink(name));
    return how.mq_msgsize - 100;
}

/* Each rank makes one with no key and sends its id round, so parted ranks may have ids in common. */
static int in_system_v_segment(void) {
    int own = shmget(IPC_PRIVATE, 4, 0600), id = own, *page;
    MPI_Bcast(&id, 1, MPI_INT, 0, host);
    CHECK((page = shmat(id, NULL, 0)) != (void *)-1);
    if (place == 0) *page = leader + 1;
    made();
    int value = *page - 1;
    used();
    CHECK(!shmdt(page) && !shmctl(own, IPC_RMID, NULL));
    return value;
}

/* To ask for one is enough. */
static int with_inheriting_mutex(void) {
    pthread_mutexattr_t how;
    CHECK(!pthread_mutexattr_init(&how) && !pthread_mutexattr_setpshared(&how, PTHREAD_PROCESS_SHARED));
    CHECK(!pthread_mutexattr_setprotocol(&how, PTHREAD_PRIO_INHERIT));
    return leader;
}

/* As UCX does when it is loaded. */
static int in_own_segment(void) {
    int id = shmget(IPC_PRIVATE, 4, 0600), *page = shmat(id, NULL, 0);
    CHECK(page != (void *)-1 && !shmdt(page) && !shmctl(id, IPC_RMID, NULL));
    return leader;
}

static int in_system_v_semaphore(void) {
    int id;
    if (place == 0) CHECK((id = semget(key, 1, IPC_CREAT | IPC_EXCL | 0600)) >= 0 && !semctl(id, 0, SETVAL, leader));
    made();
    CHECK((id = semget(key, 1, IPC_CREAT | 0600)) >= 0);
    int value = semctl(id, 0, GETVAL);
    if (used()) CHECK(!semctl(id, 0, IPC_RMID));
    return value;
}

enum sending { KILL, QUEUED, RAW, COMMAND };

static int send_signal(enum sending how, int pid) {
    char line[64];
    sprintf(line, "env -i /bin/sh -c 'kill -%d %d'", SIGRTMIN, pid);
    return how == QUEUED ? sigqueue(pid, SIGRTMIN, (union sigval){leader})
         : how == RAW ? syscall(SYS_kill, pid, SIGRTMIN)
         : how == COMMAND ? system(line) : kill(pid, SIGRTMIN);
}

/* As ESMF wakes the ranks that have lent their cores. */
static int by_signal(enum sending how) {
    int own = getpid(), pids[size];
    sigset_t wanted;
    siginfo_t info;
    MPI_Allgather(&own, 1, MPI_INT, pids, 1, MPI_INT, host);
    for (int at = 1; place == 0 && at < size; at++) CHECK(!send_signal(how, pids[at]));
    sigemptyset(&wanted), sigaddset(&wanted, SIGRTMIN);
    if (place > 0) CHECK(sigwaitinfo(&wanted, &info) == SIGRTMIN);
    return place > 0 && how == QUEUED ? info.si_value.sival_int : leader;
}

static int by_kill(void) { return by_signal(KILL); }
static int by_sigqueue(void) { return by_signal(QUEUED); }
static int by_raw_kill(void) { return by_signal(RAW); }
static int by_command(void) { return by_signal(COMMAND); }

static int from_memory(void) {
    int value;
    long first[2] = {getpid(), (long)&leader};
    MPI_Bcast(first, 2, MPI_LONG, 0, host);
    CHECK(process_vm_readv(first[0], &(struct iovec){&value, 4}, 1, &(struct iovec){(void *)first[1], 4}, 1, 0) == 4);
    return value;
}

static const struct {
    const char *name;
    int (*hand_on)(void);
} ways[] = {
    {"window", in_window}, {"file", in_file}, {"segment", in_segment}, {"semaphore", in_semaphore}, {"queue", in_queue},
    {"shmget", in_system_v_segment}, {"semget", in_system_v_semaphore}, {"kill", by_kill}, {"sigqueue", by_sigqueue},
    {"raw", by_raw_kill}, {"command", by_command}, {"peek", from_memory},
    {"mutex", with_inheriting_mutex}, {"nothing", in_own_segment},
};

int main(int count, char **words) {
    sigset_t blocked;
    sigemptyset(&blocked), sigaddset(&blocked, SIGRTMIN), sigprocmask(SIG_BLOCK, &blocked, NULL);
    MPI_Init(&count, &words);
    int way = 0;
    while (strcmp(ways[way].name, words[1])) way++;
    key = getpid();
    MPI_Bcast(&key, 1, MPI_INT, 0, MPI_COMM_WORLD);
    sprintf(name, "/sharers-%s-%d", words[1], key);
    MPI_Comm_rank(MPI_COMM_WORLD, &leader);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
    MPI_Comm_rank(host, &place);
    MPI_Comm_size(host, &size);
    MPI_Bcast(&leader, 1, MPI_INT, 0, host);
    while (next_step(MPI_COMM_WORLD)) CHECK(ways[way].hand_on() == leader);
    return MPI_Finalize();
}
