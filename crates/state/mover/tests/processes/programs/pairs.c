/* Makes and closes pairs of sockets without end. */
#include "check.h"
#include <sys/socket.h>

int main(void) {
    for (say("ready"); running();) {
        int pair[2];
        CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, pair) && !usleep(100) && !close(pair[0]) && !close(pair[1]));
    }
    say("ok");
}
