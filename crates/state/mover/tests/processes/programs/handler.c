/* Waits for SIGUSR1, and then stays in its handler until the file `leave` appears. */
#include "check.h"

static void linger(int signal) {
    for (say("inside"); access("leave", F_OK) != 0;) usleep(1000);
}

int main(void) {
    signal(SIGUSR1, linger);
    say("ready");
    CHECK(pause() == -1 && errno == EINTR);
    for (say("outside"); running();) usleep(1000);
    say("ok");
}
