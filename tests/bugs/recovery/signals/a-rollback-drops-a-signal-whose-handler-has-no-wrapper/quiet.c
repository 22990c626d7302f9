/* Waits 30 s for SIGUSR1, and tells of it only by its status. With an argument it sets its handler by a raw call. */
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

static void take(int number) { _exit(number); }

int main(int count, char **arguments) {
    /* The kernel's action: a handler, SA_RESTORER, where to return, and a mask. */
    long action[4] = {(long)take, 0x04000000, (long)take, 0};
    if (count > 1) syscall(SYS_rt_sigaction, SIGUSR1, action, NULL, 8);
    else signal(SIGUSR1, take);
    sleep(30);
}
