/* Works for 10 s, or until SIGUSR1, for which it writes a file. With an argument it takes its child's end instead. */
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void take(int number) {
    FILE *file = fopen("took", "w");
    fprintf(file, "%d\n", number), fclose(file);
}

int main(int count, char **arguments) {
    signal(count > 1 ? SIGCHLD : SIGUSR1, take);
    if (count > 1 && fork() == 0) sleep(1), _exit(0);
    printf("pid %d\n", getpid()), fflush(stdout);
    sleep(10);
}
