/* In each step a rank checks the numbers by which it knows itself, its parent, its neighbour and its System V objects. */
#include "steps.h"

#include <errno.h>
#include <fcntl.h>
#include <mqueue.h>
#include <pthread.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/wait.h>

enum { SCRIPTS_KEY = 0x5c00 };

static pthread_mutex_t *mutex;

static void *enter(void *unused) { return pthread_mutex_trylock(mutex) == EBUSY ? NULL : mutex; }

/* Only root can spare itself the wait for the ids to come round. */
static void meet_the_holders_id(int holder) {
    int counter = open("/proc/sys/kernel/ns_last_pid", O_WRONLY);
    if (counter >= 0) dprintf(counter, "%d", holder - 1), close(counter);
    pthread_t thread;
    void *has_entered;
    CHECK(!pthread_create(&thread, NULL, enter, NULL) && !pthread_join(thread, &has_entered) && !has_entered);
}

/* Rank 1 holds a mutex throughout, and rank 0 asks after it until it has gone. */
static void beside_a_neighbour(int rank) {
    int parent = getppid(), session = getsid(0), group = getpgrp(), holder = getpid();
    MPI_Win window;
    pthread_mutexattr_t how;
    signal(SIGUSR1, SIG_IGN);
    MPI_Bcast(&holder, 1, MPI_INT, 1, MPI_COMM_WORLD);
    MPI_Win_allocate_shared(sizeof *mutex, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &mutex, &window);
    MPI_Win_shared_query(window, 0, &(MPI_Aint){0}, &(int){0}, &mutex);
    pthread_mutexattr_init(&how);
    pthread_mutexattr_setpshared(&how, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_settype(&how, PTHREAD_MUTEX_RECURSIVE);
    if (rank == 1) CHECK(!pthread_mutex_init(mutex, &how) && !pthread_mutex_lock(mutex));
    while (next_step(MPI_COMM_WORLD)) {
        CHECK(getppid() == parent && getsid(0) == session && getpgrp() == group);
        CHECK(!kill(parent, 0) && !kill(session, 0) && !kill(holder, 0) && !kill(holder, SIGUSR1));
        /* Where the holder is in sight, the counter is the whole node's. */
        if (rank == 0 && getpgid(holder) < 0) meet_the_holders_id(holder);
    }
    MPI_Finalize();
    while (rank == 0 && (!kill(holder, SIGUSR1) || !kill(holder, 0))) usleep(1000);
}

/* Each step makes a segment with a new key, and finds those of the steps before. */
static void with_keys(void) {
    for (int step = 1; next_step(MPI_COMM_WORLD); step++) {
        int *value = shmat(shmget(step, sizeof(int), IPC_CREAT | IPC_EXCL | 0600), NULL, 0);
        CHECK(value != (void *)-1 && (*value = step) && !shmdt(value));
        for (int key = 1; key < step; key++) {
            CHECK((value = shmat(shmget(key, 0, 0), NULL, 0)) != (void *)-1);
            CHECK(*value == key && !shmdt(value));
        }
    }
    MPI_Finalize();
}

/* The first step makes a queue and closes it, and the second removes it. */
static void with_a_queue(void) {
    for (int step = 1; next_step(MPI_COMM_WORLD); step++)
        CHECK(step == 1 ? !mq_close(mq_open("/tasks", O_RDWR | O_CREAT | O_EXCL, 0600, &(struct mq_attr){0, 1, 1})) : !mq_unlink("/tasks"));
    MPI_Finalize();
}

/* Each step asks for the segment of the job's script. A key of their own has tied the ranks by then. */
static void with_the_scripts_key(void) {
    CHECK(shmget(SCRIPTS_KEY + 1, 0, 0) < 0);
    while (next_step(MPI_COMM_WORLD)) CHECK(shmget(SCRIPTS_KEY, 0, 0) >= 0);
    MPI_Finalize();
}

/* A child works before the first step, and is waited for after the last. */
static void with_a_child(void) {
    int ends[2], child = pipe(ends) ? -1 : fork();
    if (child == 0) {
        while (clock() < CLOCKS_PER_SEC / 2) {}
        close(ends[1]);
        _exit(pause());
    }
    CHECK(child > 0 && !close(ends[1]) && !read(ends[0], &(char){0}, 1));
    while (next_step(MPI_COMM_WORLD)) {}
    struct rusage spent;
    CHECK(!kill(child, SIGKILL) && !waitid(P_PID, child, &(siginfo_t){0}, WEXITED) && !getrusage(RUSAGE_CHILDREN, &spent));
    CHECK(spent.ru_utime.tv_sec + spent.ru_stime.tv_sec + (spent.ru_utime.tv_usec + spent.ru_stime.tv_usec) / 1e6 > 0.45);
    MPI_Finalize();
}

int main(int count, char **words) {
    int rank;
    if (!strcmp(words[1], "script")) return shmget(SCRIPTS_KEY, 1, IPC_CREAT | 0600) < 0;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strcmp(words[1], "neighbour")) beside_a_neighbour(rank);
    else if (!strcmp(words[1], "keys")) with_keys();
    else if (!strcmp(words[1], "queue")) with_a_queue();
    else if (!strcmp(words[1], "child")) with_a_child();
    else with_the_scripts_key();
}
