/* In each step, finds its container as it was, itself and through a command, and adds to two files. Further arguments
 * name a file of the container's own to add to, and a command. */
#include "steps.h"

#include <errno.h>
#include <fcntl.h>

static void describe(char *text) {
    FILE *command = popen("cat /opt/mark /etc/passwd; id -u; id -g; ls /opt; readlink /bin", "r");
    CHECK(fread(text, 1, 9999, command) > 0 && pclose(command) >= 0 && !strncmp(text, "image", 5));
}

static void add(const char *path, int step) {
    int file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0666);
    CHECK(write(file, ".", 1) == 1 && lseek(file, 0, SEEK_END) == step && !close(file));
}

int main(int count, char **words) {
    static char first[10000], now[10000], mark[8];
    char scratch[80];
    MPI_Init(&count, &words);
    describe(first);
    sprintf(scratch, "/tmp/contained-%s", words[1]);
    int held = open("/opt/mark", O_RDONLY), log = open(words[1], O_WRONLY | O_CREAT | O_APPEND, 0666);
    for (int step = 1; next_step(MPI_COMM_WORLD); step++) {
        describe(now);
        CHECK(!strcmp(first, now) && pread(held, mark, 5, 0) == 5 && !strcmp(mark, "image"));
        CHECK(open("/opt/new", O_WRONLY | O_CREAT, 0666) < 0 && errno == EROFS);
        add(scratch, step);
        if (count > 2) add(words[2], step);
        if (count > 3) CHECK(!system(words[3]));
        CHECK(dprintf(log, "%d ", step) > 0);
    }
    return MPI_Finalize();
}
