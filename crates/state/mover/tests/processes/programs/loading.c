#include "check.h"
#include <link.h>

static void compute(int rounds) {
    for (volatile int round = 0; round < rounds; round++) continue;
}

static int linger(struct dl_phdr_info *library, size_t size, void *unused) { return compute(100000), 1; }

/* It holds the loader's lock for about a quarter of the time. */
int main(void) {
    for (say("ready"); running(); compute(300000)) dl_iterate_phdr(linger, NULL);
    say("ok");
}
