/* Gives something up in the way that its argument names, and must have the same capabilities in each step. */
#include "steps.h"

#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

static int second_thread;
static pthread_barrier_t has_dropped;

static void drop(int capability) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2];
    CHECK(!syscall(SYS_capget, &header, sets) && !prctl(PR_CAPBSET_DROP, capability));
    sets->permitted &= ~(1 << capability);
    sets->effective &= sets->permitted & ~(1 << CAP_SYS_BOOT);
    sets->inheritable = 1 << CAP_KILL;
    CHECK(!syscall(SYS_capset, &header, sets) && !prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0));
}

static void *drop_another(void *unused) {
    drop(CAP_NET_RAW), second_thread = gettid();
    for (pthread_barrier_wait(&has_dropped);;) pause();
}

static void add_capabilities(char *text, int thread) {
    char line[256];
    sprintf(line, "/proc/self/task/%d/status", thread);
    FILE *status = fopen(line, "r");
    while (fgets(line, sizeof line, status))
        if (!strncmp(line, "Cap", 3)) strcat(text, line);
    fclose(status);
}

int main(int count, char **words) {
    static _Alignas(32) char area[32];
    static char first[512], now[512];
    const char *way = words[1];
    if (!strncmp(way, "landlock", 8)) {
        int rules = syscall(SYS_landlock_create_ruleset, &(__u64){LANDLOCK_ACCESS_FS_MAKE_FIFO}, 8, 0);
        if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || syscall(SYS_landlock_restrict_self, rules, 0)) puts("no Landlock");
    }
    struct sock_fprog filter = {1, &(struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    if (!strcmp(way, "seccomp-wrapper") && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 1;
    if (strstr(way, "-wrapper")) execl(words[0], words[0], "plain", NULL);
    MPI_Init(&count, &words);
    if (!strcmp(way, "sequences")) CHECK(!syscall(SYS_rseq, area, sizeof area, 0, 1));
    if (!strcmp(way, "capabilities")) {
        pthread_barrier_init(&has_dropped, NULL, 2);
        CHECK(!pthread_create(&(pthread_t){0}, NULL, drop_another, NULL));
        drop(CAP_CHOWN), pthread_barrier_wait(&has_dropped);
    }
    do {
        *now = 0, add_capabilities(now, getpid());
        if (second_thread) add_capabilities(now, second_thread);
        if (!*first) strcpy(first, now);
        CHECK(!strcmp(first, now));
    } while (next_step(MPI_COMM_WORLD));
    return MPI_Finalize();
}
