/* In each step, uses System V objects in the way that the first argument names. The second is a key or an id. */
#include "steps.h"

#include <fts.h>
#include <ftw.h>
#include <signal.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>

static int rank;

static int compare_numbers(const char *path, const struct stat *given, int kind, struct FTW *place) {
    struct stat own;
    return lstat(path, &own) || own.st_dev != given->st_dev || own.st_ino != given->st_ino;
}

/* The C library's functions that describe a file must agree with `stat`. */
static int key_of_directory(void) {
    char *path = realpath("tree", NULL);
    CHECK(!ftw(path, (void *)compare_numbers, 4) && !nftw(path, compare_numbers, 4, FTW_CHDIR | FTW_DEPTH));
    FTS *tree = fts_open((char *[]){path, NULL}, FTS_PHYSICAL, NULL);
    for (FTSENT *entry; (entry = fts_read(tree));) CHECK(!compare_numbers(entry->fts_path, entry->fts_statp, 0, NULL));
    fts_close(tree);
    return ftok(path, 1);
}

/* The first step makes two objects, and all later ones must find their maker and times as they were. */
static void keep_stamps(int key) {
    static long first[4];
    struct shmid_ds segment;
    struct semid_ds set;
    if (!first[0] && rank == 0) {
        CHECK(shmget(key, 4, IPC_CREAT | 0600) >= 0);
        CHECK(!semop(semget(key, 1, IPC_CREAT | 0600), &(struct sembuf){0, 1, 0}, 1));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(!shmctl(shmget(key, 0, 0), IPC_STAT, &segment) && !semctl(semget(key, 0, 0), 0, IPC_STAT, &set));
    long now[4] = {segment.shm_ctime, segment.shm_cpid, set.sem_ctime, set.sem_otime};
    if (!first[0]) memcpy(first, now, sizeof now), sleep(1);
    CHECK(!memcmp(first, now, sizeof now));
}

/* The second step's signal finds that a child of the receiver's has the sender's pid for so many seconds. */
static void signal_past_namesake(int seconds) {
    static int steps;
    int own = getpid(), pids[2];
    sigset_t wanted;
    siginfo_t info;
    MPI_Allgather(&own, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
    signal(SIGCHLD, SIG_IGN);
    unsigned long how[10] = {[4] = SIGCHLD, [8] = (unsigned long)pids, [9] = 1};
    if (steps++ && rank == 1 && syscall(SYS_clone3, how, sizeof how) == 0) sleep(seconds), _exit(0);
    MPI_Barrier(MPI_COMM_WORLD);
    sigemptyset(&wanted), sigaddset(&wanted, SIGRTMIN);
    if (rank == 0) CHECK(!kill(pids[1], SIGRTMIN));
    else CHECK(sigwaitinfo(&wanted, &info) == SIGRTMIN && info.si_code == SI_USER && info.si_pid == pids[0]);
}

/* UCX does this whenever it is loaded, which must not hold or stop a rank. */
static void try_segment(void) {
    int id = shmget(IPC_PRIVATE, 4, 0600);
    CHECK(!shmdt(shmat(id, NULL, 0)) && !shmctl(id, IPC_STAT, &(struct shmid_ds){0}) && !shmctl(id, IPC_RMID, NULL));
}

int main(int count, char **words) {
    sigset_t blocked;
    sigemptyset(&blocked), sigaddset(&blocked, SIGRTMIN), sigprocmask(SIG_BLOCK, &blocked, NULL);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *way = words[1];
    /* A key ties the host's ranks, which may then use others wherever they are. */
    int number = atoi(words[2]), own = semget(getpid() << 8, 1, IPC_CREAT | 0600);
    int segment = strcmp(way, "status") ? -1 : shmget(IPC_PRIVATE, 4, 0600);
    for (try_segment(); next_step(MPI_COMM_WORLD); try_segment()) {
        if (!strcmp(way, "find")) CHECK(shmget(number, 0, 0) >= 0);
        if (!strcmp(way, "create")) CHECK(shmget(number, 4, IPC_CREAT | IPC_EXCL | 0600) < 0);
        if (!strcmp(way, "id")) CHECK(!shmdt(shmat(number, NULL, 0)));
        if (!strcmp(way, "pid")) CHECK(semctl(own, 0, GETPID) == 0);
        if (!strcmp(way, "status")) CHECK(!shmctl(segment, IPC_STAT, &(struct shmid_ds){0}));
        if (!strcmp(way, "command")) CHECK(system("ipcmk -M 4") >= 0);
        if (!strcmp(way, "stamps")) keep_stamps(key_of_directory());
        if (!strcmp(way, "namesake")) signal_past_namesake(number);
    }
    return MPI_Finalize();
}
