/* A thread with a stack of so many KiB opens a file, and uses each other kind of call that the library notes. */
#include "case.h"
#include <pthread.h>
#include <sys/stat.h>

static void *reader(void *name) {
    char folder[] = "/tmp/small.XXXXXX";
    int failed = close(open(name, O_RDONLY)) || mkfifo("pipe", 0600) || !mkdtemp(folder) || chdir(folder) ||
                 mkdir("in", 0700) || close(creat("in/old", 0600)) || rename("in/old", "in/new") ||
                 symlink("in/new", "link") || close(open("in/../link", O_RDONLY)) ||
                 unlink("link") || unlink("in/new") || rmdir("in") || rmdir(folder);
    return failed ? NULL : name;
}

int main(int argc, char **argv) {
    pthread_attr_t how;
    pthread_t thread;
    void *opened = NULL;
    begin();
    pthread_attr_init(&how);
    pthread_attr_setstacksize(&how, atoi(argv[1]) << 10);
    if (!pthread_create(&thread, &how, reader, "./input")) pthread_join(thread, &opened);
    return end(opened != NULL, "not opened");
}
