/* A thread with a stack of 16 KiB, the least that Linux allows, lists the working directory. */
#include <dirent.h>
#include <pthread.h>
#include <stdio.h>

static void *list(void *unused) {
    DIR *directory = opendir(".");
    while (readdir(directory)) continue;
    return NULL;
}

int main(void) {
    pthread_attr_t attributes;
    pthread_t thread;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, 16 << 10);
    if (pthread_create(&thread, &attributes, list, NULL)) return 3;
    return pthread_join(thread, NULL);
}
