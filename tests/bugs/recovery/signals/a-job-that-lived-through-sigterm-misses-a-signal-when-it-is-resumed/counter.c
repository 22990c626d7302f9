/* Prints a line for each SIGTERM and SIGUSR1, until the file `stop` exists. */
#include "case.h"

static volatile sig_atomic_t told;
static void tell(int number) { told++; }

int main(void) {
    signal(SIGTERM, tell);
    signal(SIGUSR1, tell);
    begin();
    for (int step = 1, written = 0; access("stop", F_OK); step++, usleep(50000)) {
        if (step % 20 == 0) printf("step %d\n", step);
        while (written < told) printf("checkpoint %d\n", ++written);
    }
    return end(1, "");
}
