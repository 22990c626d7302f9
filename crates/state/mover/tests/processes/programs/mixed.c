/* Holds noise, a smooth field and written zeros, 16 MiB of each, and a gigabyte that it never touches. */
#include <sys/mman.h>

#include "check.h"

enum { WORDS = 2 << 20 };
static volatile uint64_t noise[WORDS], zeros[WORDS];
static volatile double field[WORDS];

int main(void) {
    CHECK(mmap(NULL, 1 << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED);
    uint64_t word = 1;
    for (int at = 0; at < WORDS; at++) {
        noise[at] = word = (word ^ word >> 32) * 6364136223846793005ul + 1;
        field[at] = 280 + at / 7001.0;
        zeros[at] = 0;
    }
    for (say("ready"); running();) usleep(1000);
    say("ok");
}
