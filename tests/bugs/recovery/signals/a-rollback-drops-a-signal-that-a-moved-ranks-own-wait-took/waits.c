/* Waits for SIGUSR1 by the instruction, with a time limit, and makes the file `took` for it. */
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>

void take(void) {
    struct timespec patience = {600};
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    long taken = SYS_rt_sigtimedwait;
    __asm__ volatile("mov $8, %%r10; syscall" : "+a"(taken) : "D"(&set), "S"(0L), "d"(&patience) : "r10", "rcx", "r11", "memory");
    if (taken != SIGUSR1) return;
    FILE *file = fopen("took", "w");
    fputs("1\n", file), fclose(file);
}
