/* A thread with a stack of so many KiB opens a file. */
#include "case.h"
#include <pthread.h>

static void *reader(void *name) { return close(open(name, O_RDONLY)) ? NULL : name; }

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
