/* Sends a command's output to a scratch file, and reads that later. With an argument it makes the file itself. */
#include "case.h"
#include <spawn.h>
#include <sys/wait.h>

int main(int count, char **words) {
    char name[4096];
    posix_spawn_file_actions_t actions;
    pid_t child;
    begin();
    snprintf(name, sizeof name, "%s/said", getenv("TMPDIR"));
    if (count > 1) close(creat(name, 0600));
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, name, O_WRONLY | O_CREAT, 0600);
    if (posix_spawn(&child, "/bin/echo", &actions, NULL, (char *[]){"echo", "x", NULL}, environ)) return 1;
    waitpid(child, NULL, 0);
    puts("ready");
    while (access("go", F_OK)) usleep(20000);
    FILE *file = fopen(name, "r");
    return end(file && fgetc(file) == 'x', "absent");
}
