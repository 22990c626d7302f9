/* Sets up the state that its first argument names, and checks it in each step. The second is a number for that state. */
#include "steps.h"

#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/rseq.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static int rank, number, step;

/* Its filter, which the program has from whoever started it, forbids a call that nothing else makes. */
static void filtered(void) { CHECK(syscall(SYS_ustat, 0, NULL) < 0 && errno == EDOM); }

static int run_filtered(char **command) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ustat, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EDOM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps})) return 126;
    return execvp(*command, command), 127;
}

/* A helper of its own begins under that filter. */
static void helper(void) {
    if (!step) CHECK(fgetc(popen("exec /proc/$PPID/exe filter yes", "r")) == 'y');
}

/* It has an area for restartable sequences in place of the C library's, if that has one. */
static void sequences(void) {
    static struct rseq area;
    void *theirs = (char *)__builtin_thread_pointer() + __rseq_offset;
    if (!step && __rseq_size) CHECK(!syscall(SYS_rseq, theirs, __rseq_size > 32 ? __rseq_size : 32, RSEQ_FLAG_UNREGISTER, RSEQ_SIG));
    int outcome = syscall(SYS_rseq, &area, 32, 0, 1);
    CHECK(step ? outcome && errno == EBUSY : !outcome);
}

static void *fork_bound_child(void *started) {
    if (fork() == 0 && (prctl(PR_SET_PDEATHSIG, SIGKILL) || write(((int *)started)[1], "", 1) != 1)) _exit(1);
    for (;;) pause();
}

/* A child lives as long as the thread that forked it, which is until the first step. */
static void bound(void) {
    static pthread_t thread;
    static int started[2];
    if (step == 0) CHECK(!pipe(started) && !pthread_create(&thread, NULL, fork_bound_child, started) && read(started[0], &(char){0}, 1) == 1);
    if (step == 1) CHECK(!pthread_cancel(thread) && !pthread_join(thread, NULL) && wait(NULL) > 0);
}

/* Sets each of prctl's settings that this kernel has, or checks that it has stayed. */
static void control(int is_first) {
    enum { SET_MDWE = 65, GET_MDWE, SET_MERGE, GET_MERGE };
    static int stored;
    static struct { long set[3], get[2], value; } rows[] = {
        {{PR_SET_PDEATHSIG, SIGUSR2}, {PR_GET_PDEATHSIG, (long)&stored}},
        {{PR_SET_CHILD_SUBREAPER, 1}, {PR_GET_CHILD_SUBREAPER, (long)&stored}},
        {{PR_SET_NO_NEW_PRIVS, 1}, {PR_GET_NO_NEW_PRIVS}},
        {{PR_SET_KEEPCAPS, 1}, {PR_GET_KEEPCAPS}},
        {{PR_SET_THP_DISABLE, 1}, {PR_GET_THP_DISABLE}},
        {{PR_SET_TIMERSLACK, 4321}, {PR_GET_TIMERSLACK}},
        {{PR_MCE_KILL, PR_MCE_KILL_SET, PR_MCE_KILL_EARLY}, {PR_MCE_KILL_GET}},
        {{PR_SET_SPECULATION_CTRL, PR_SPEC_STORE_BYPASS, PR_SPEC_DISABLE}, {PR_GET_SPECULATION_CTRL, PR_SPEC_STORE_BYPASS}},
        {{SET_MDWE, 1}, {GET_MDWE}},
        {{SET_MERGE, 1}, {GET_MERGE}},
    };
    for (unsigned at = 0; at < sizeof rows / sizeof *rows; at++) {
        if (is_first) prctl(rows[at].set[0], rows[at].set[1], rows[at].set[2], 0L, 0L);
        stored = 0;
        long value = prctl(rows[at].get[0], rows[at].get[1], 0L, 0L, 0L);
        if (is_first) rows[at].value = value + stored;
        if (rows[at].value != value + stored) fprintf(stderr, "WRONG: setting %ld\n", rows[at].set[0]), _exit(1);
    }
}

static double seconds(clockid_t clock) {
    struct timespec time;
    CHECK(clock_gettime(clock, &time) == 0);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* It, a child and a grandchild keep their settings, and the child's clock goes on. At the third step the child
   ends, and takes the other with it. */
static void relatives(void) {
    static int orders[2][2], answers[2];
    static pid_t child;
    static double spent = 0.3;
    char byte;
    control(!step);
    if (!step) CHECK(!pipe(orders[0]) && !pipe(orders[1]) && !pipe(answers));
    if (!step && (child = fork()) == 0) {
        int depth = fork() == 0;
        while (!depth && seconds(CLOCK_PROCESS_CPUTIME_ID) < spent) continue;
        for (control(1); read(orders[depth][0], &byte, 1) == 1 && byte == '?' && (control(0), write(answers[1], "!", 1)) == 1;) continue;
        _exit(0);
    }
    if (!step) close(answers[1]);
    for (int depth = 0; depth < 2; depth++) CHECK(write(orders[depth][1], "?", 1) == 1 && read(answers[0], &byte, 1) == 1);
    clockid_t clock;
    CHECK(clock_getcpuclockid(child, &clock) == 0 && seconds(clock) >= spent);
    spent = seconds(clock);
    if (step < 2) return;
    int status;
    CHECK(write(orders[0][1], ".", 1) == 1 && waitpid(child, NULL, 0) == child);
    CHECK(wait(&status) > 0 && WIFSIGNALED(status) && WTERMSIG(status) == SIGUSR2);
}

/* The first step's signal finds that a child of the receiver's has the sender's pid for so many seconds. */
static void namesake(void) {
    int own = getpid(), pids[2];
    sigset_t wanted;
    siginfo_t info;
    MPI_Allgather(&own, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
    signal(SIGCHLD, SIG_IGN);
    unsigned long how[10] = {[4] = SIGCHLD, [8] = (unsigned long)pids, [9] = 1};
    long child = step && rank == 1 ? syscall(SYS_clone3, how, sizeof how) : 1;
    if (child == 0) sleep(number), _exit(0);
    CHECK(child > 0);
    MPI_Barrier(MPI_COMM_WORLD);
    sigemptyset(&wanted), sigaddset(&wanted, SIGRTMIN);
    if (rank == 0) CHECK(!kill(pids[1], SIGRTMIN));
    else CHECK(sigwaitinfo(&wanted, &info) == SIGRTMIN && info.si_code == SI_USER && info.si_pid == pids[0]);
}

/* Gives a set of its own. Its key ties the host's ranks, which may then use others wherever they are. */
static int own_set(void) { return semget(getpid() << 8, 1, IPC_CREAT | 0600); }

/* Two objects keep their maker and their times, and the segment its last user. The third step's uses show. */
static void stamps(void) {
    static long first[7];
    static void *attached;
    struct shmid_ds segment;
    struct semid_ds set;
    if (!step && rank == 0) CHECK(shmget(number, 4, IPC_CREAT | 0600) >= 0 && semget(number, 1, IPC_CREAT | 0600) >= 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (step % 3 == 0 && rank == 1) CHECK(!semop(semget(number, 0, 0), &(struct sembuf){0, 1, 0}, 1));
    if (step == 0 && rank == 1) CHECK((attached = shmat(shmget(number, 0, 0), NULL, 0)) != (void *)-1);
    if (step == 3 && rank == 1) CHECK(!shmdt(attached));
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(!shmctl(shmget(number, 0, 0), IPC_STAT, &segment) && !semctl(semget(number, 0, 0), 0, IPC_STAT, &set));
    long now[7] = {segment.shm_ctime, segment.shm_cpid, segment.shm_atime, set.sem_ctime, segment.shm_lpid, segment.shm_dtime, set.sem_otime};
    if (!step) memcpy(first, now, sizeof now), sleep(1);
    CHECK(!memcmp(first, now, (step < 3 ? 7 : 4) * sizeof *now) && segment.shm_nattch == (step < 3));
    if (step == 3) CHECK(now[5] > first[5] && now[6] > first[6]);
}

/* These begin in the first step, and ask for what no move can keep. */
static void strangers_id(void) { CHECK(own_set() >= 0 && (!step || !shmdt(shmat(number, NULL, 0)))); }
static void last_user(void) { CHECK(own_set() >= 0 && (!step || semctl(own_set(), 0, GETPID) == 0)); }
static void command(void) { CHECK(own_set() >= 0 && (!step || !system("ipcmk -M 4 >/dev/null"))); }

/* It asks for the size of a removed segment that both have attached, and for their number, first after a move. */
static void status(void) {
    static int id;
    struct shmid_ds segment;
    if (step) {
        CHECK(!shmctl(id, IPC_STAT, &segment) && segment.shm_segsz == 4 && segment.shm_nattch == 2);
        return;
    }
    if (rank == 0) id = shmget(IPC_PRIVATE, 4, 0600);
    MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
    CHECK(shmat(id, NULL, 0) != (void *)-1);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) CHECK(!shmctl(id, IPC_RMID, NULL));
}

/* UCX does this whenever it is loaded, and some programs remove an object twice. Neither may hold or stop a rank. */
static void trial(void) {
    static int last;
    if (step) CHECK(shmctl(last, IPC_RMID, NULL) < 0);
    int id = last = shmget(IPC_PRIVATE, 4, 0600);
    CHECK(!shmdt(shmat(id, NULL, 0)) && !shmctl(id, IPC_STAT, &(struct shmid_ds){0}) && !shmctl(id, IPC_RMID, NULL));
}

int main(int count, char **words) {
    if (!strcmp(words[1], "filter")) return run_filtered(words + 2);
    sigset_t blocked;
    sigemptyset(&blocked), sigaddset(&blocked, SIGRTMIN), sigprocmask(SIG_BLOCK, &blocked, NULL);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    number = count > 2 ? atoi(words[2]) : 0;
    void (*state)(void) = NULL;
#define STATE(name) if (!strcmp(words[1], #name)) state = name
    STATE(filtered); STATE(helper); STATE(sequences); STATE(bound); STATE(relatives); STATE(namesake);
    STATE(stamps); STATE(strangers_id); STATE(last_user); STATE(command); STATE(status); STATE(trial);
    for (state(); next_step(MPI_COMM_WORLD); state()) step++;
    return MPI_Finalize();
}
