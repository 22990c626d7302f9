/* without CALL COMMAND...: runs a command on a kernel that seems to lack one of these calls. */
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count < 3) return 2;
    const char *names[] = {"clone3", "openat2", "seccomp", "ptrace", "pidfd_getfd"};
    const int numbers[] = {SYS_clone3, SYS_openat2, SYS_seccomp, SYS_ptrace, SYS_pidfd_getfd};
    int call = -1;
    for (size_t at = 0; at < sizeof numbers / sizeof *numbers; at++)
        if (!strcmp(words[1], names[at])) call = numbers[at];
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 126;
    execvp(words[2], words + 2);
    return 127;
}
