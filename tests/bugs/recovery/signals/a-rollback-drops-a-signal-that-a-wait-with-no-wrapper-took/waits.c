/* Waits 30 s for SIGUSR1, and tells of it only by its status. An argument has it wait by `syscall`, or by the instruction. */
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char **arguments) {
    struct timespec patience = {30};
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    if (count == 1) _exit(sigtimedwait(&set, NULL, &patience));
    if (strcmp(arguments[1], "raw") == 0) _exit(syscall(SYS_rt_sigtimedwait, &set, NULL, &patience, 8));
    long taken = SYS_rt_sigtimedwait;
    __asm__ volatile("mov $8, %%r10; syscall" : "+a"(taken) : "D"(&set), "S"(0L), "d"(&patience) : "r10", "rcx", "r11", "memory");
    _exit(taken);
}
