/* In each step, finds its container as it was, itself and through a command, and adds to two files. Further arguments
 * name a file of the container's own to add to, and a command. */
#include "steps.h"

#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

static void describe(char *text) {
    memset(text, 0, 10000);
    FILE *command = popen("cat /opt/mark /etc/passwd; id -u; id -g; ls /opt; readlink /bin", "r");
    CHECK(fread(text, 1, 9000, command) > 0 && pclose(command) >= 0 && !strncmp(text, "image", 5));
}

/* What the container's mounts forbid, and the size and time of its own tmpfs. */
static void describe_mounts(char *text) {
    const char *paths[] = {"/opt", "/opt/mark", "/proc/bus", "/proc/irq", "/guarded", "/guarded/file"};
    for (int index = 0; index < 6; index++) {
        struct statvfs mount = {0};
        struct stat status = {0};
        int is_own = !statvfs(paths[index], &mount) && index == 4 && !stat(paths[index], &status);
        long flags = mount.f_flag & (ST_RDONLY | (index / 2 == 1 ? 0 : ST_NOEXEC) | (index < 4 ? 0 : ST_NOSUID | ST_NODEV));
        sprintf(strchr(text, 0), " %lx %ld %ld", flags, is_own * mount.f_blocks, status.st_mtim.tv_nsec);
    }
}

static void add(const char *path, int step) {
    int file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0666);
    CHECK(write(file, ".", 1) == 1 && lseek(file, 0, SEEK_END) == step && !close(file));
}

int main(int count, char **words) {
    static char first[10000], now[10000], mark[8];
    char scratch[80];
    MPI_Init(&count, &words);
    describe(first), describe_mounts(first);
    sprintf(scratch, "/tmp/contained-%s", words[1]);
    int held = open("/opt/mark", O_RDONLY), log = open(words[1], O_WRONLY | O_CREAT | O_APPEND, 0666);
    for (int step = 1; next_step(MPI_COMM_WORLD); step++) {
        describe(now), describe_mounts(now);
        if (strcmp(first, now)) printf("%s\nhas become\n%s\n", first, now), fflush(stdout);
        CHECK(!strcmp(first, now) && pread(held, mark, 5, 0) == 5 && !strcmp(mark, "image"));
        CHECK(open("/opt/new", O_WRONLY | O_CREAT, 0666) < 0 && errno == EROFS);
        add(scratch, step);
        if (count > 2) add(words[2], step);
        if (count > 3) CHECK(!system(words[3]));
        CHECK(dprintf(log, "%d ", step) > 0);
    }
    return MPI_Finalize();
}
