/* without CALL COMMAND...: runs a command on a kernel that seems to lack one of these calls, or with `since-4.18` all later ones. */
#include <errno.h>
#include <linux/filter.h>
#include <linux/sched.h>
#include <linux/seccomp.h>
#include <linux/udp.h>
#include <stddef.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run(struct sock_filter *steps, unsigned short length, char **command) {
    struct sock_fprog program = {length, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) return 126;
    execvp(command[0], command);
    return 127;
}

static int run_on_linux_4_18(char **command) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, SYS_pidfd_send_signal, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_seccomp, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[1])),
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, SECCOMP_FILTER_FLAG_NEW_LISTENER, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    return run(steps, sizeof steps / sizeof *steps, command);
}

int main(int count, char **words) {
    if (count < 3) return 2;
    if (!strcmp(words[1], "since-4.18")) return run_on_linux_4_18(words + 2);
    const char *names[] = {"clone3", "openat2", "seccomp", "ptrace", "pidfd_getfd", "rseq", "ipc", "gso", "wake-up"};
    const int numbers[] = {SYS_clone3, SYS_openat2, SYS_seccomp, SYS_ptrace, SYS_pidfd_getfd, SYS_rseq,
                           SYS_unshare, SYS_setsockopt, SYS_ioctl};
    /* The last three lack only the calls in which an argument has all of some bits. */
    const struct { int argument; unsigned bits; } forms[] = {[6] = {0, CLONE_NEWIPC}, {2, UDP_SEGMENT}, {1, SECCOMP_IOW(4, __u64)}};
    size_t at = 0;
    while (strcmp(words[1], names[at]))
        if (++at == sizeof numbers / sizeof *numbers) return 2;
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, numbers[at], 0, 4),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args) + 8 * forms[at].argument),
        BPF_STMT(BPF_ALU | BPF_AND | BPF_K, forms[at].bits),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, forms[at].bits, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    return run(steps, sizeof steps / sizeof *steps, words + 2);
}
