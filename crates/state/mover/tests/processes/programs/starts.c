#include "check.h"

/* The loader clears this for each new thread while it holds a recursive lock, so most stops come then. */
static __thread char field[1 << 20];

static void *nothing(void *unused) { return field; }

static void *start_threads(void *unused) {
    while (running()) {
        pthread_t thread;
        CHECK(pthread_create(&thread, NULL, nothing, NULL) == 0 && pthread_join(thread, NULL) == 0);
    }
    return NULL;
}

int main(void) {
    pthread_t other;
    CHECK(pthread_create(&other, NULL, start_threads, NULL) == 0);
    say("ready");
    start_threads(NULL);
    CHECK(pthread_join(other, NULL) == 0);
    say("ok");
}
