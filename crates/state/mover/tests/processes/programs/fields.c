/* Holds 8 MiB of noise that never changes, and 8 MiB that it keeps rewriting. */
#include "check.h"

enum { WORDS = 1 << 20 };
static uint64_t fixed[WORDS], changing[WORDS];

/* The shift hides the short period of the low bytes, which shuffled bytes would show. */
static uint64_t next(uint64_t noise) { return (noise ^ noise >> 32) * 6364136223846793005ul + 1; }

int main(void) {
    uint64_t noise = 1, steps = 0;
    for (int at = 0; at < WORDS; at++) changing[at] = ~(fixed[at] = noise = next(noise));
    for (say("ready"); running(); usleep(1000), steps++)
        for (int at = 0; at < WORDS; at++) changing[at]++;
    noise = 1;
    for (int at = 0; at < WORDS; at++) CHECK(fixed[at] == (noise = next(noise)) && changing[at] == ~noise + steps);
    say("ok");
}
