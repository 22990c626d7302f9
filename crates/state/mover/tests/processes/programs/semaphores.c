/* Has semaphores with no name, as Python's locks are. A thread waits for one throughout, and a late child posts it. */
#include "check.h"
#include <semaphore.h>
#include <sys/wait.h>

static sem_t *unnamed(unsigned value) {
    char name[32];
    sprintf(name, "/causeway-test-%d", getpid());
    sem_t *semaphore = sem_open(name, O_CREAT | O_EXCL, 0600, value);
    CHECK(semaphore != SEM_FAILED && sem_unlink(name) == 0);
    return semaphore;
}

static void *await(void *semaphore) {
    CHECK(sem_wait(semaphore) == 0);
    return NULL;
}

int main(void) {
    sem_t *counter = unnamed(0), *awaited = unnamed(0), *untouched = unnamed(7);
    pthread_t waiter;
    int value, posts = 0;
    CHECK(pthread_create(&waiter, NULL, await, awaited) == 0);
    for (say("ready"); running(); usleep(1000))
        CHECK(!sem_post(counter) && !sem_getvalue(counter, &value) && value == ++posts);
    if (fork() == 0) _exit(sem_post(counter) || sem_post(awaited));
    CHECK(wait(&value) > 0 && value == 0);
    CHECK(!sem_getvalue(counter, &value) && value == posts + 1 && !pthread_join(waiter, NULL));
    CHECK(!sem_getvalue(untouched, &value) && value == 7 && !sem_close(untouched));
    say("ok");
}
