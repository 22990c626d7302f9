/* Works for 10 s, or until SIGUSR1, for which it writes a file. With an argument it takes its own alarm instead. */
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void take(int number) {
    FILE *file = fopen("took", "w");
    fprintf(file, "%d\n", number), fclose(file);
}

int main(int count, char **arguments) {
    signal(count > 1 ? SIGALRM : SIGUSR1, take);
    alarm(count > 1);
    printf("pid %d\n", getpid()), fflush(stdout);
    sleep(10);
}
