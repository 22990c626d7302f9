/* Works for 10 s, or until SIGUSR1, for which it writes a file. */
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void take(int number) {
    FILE *file = fopen("took", "w");
    fprintf(file, "%d\n", number), fclose(file);
}

int main(void) {
    signal(SIGUSR1, take);
    printf("pid %d\n", getpid()), fflush(stdout);
    sleep(10);
}
