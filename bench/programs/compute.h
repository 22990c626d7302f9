/* A fixed amount of arithmetic. It is never inlined, so that every loop that is compared runs the same code. */
enum { COMPUTE_TURNS = 500000 }; /* About half a millisecond. */

__attribute__((noinline)) static void compute_turns(int turns) {
    volatile unsigned long state = turns;
    for (int turn = 0; turn < turns; turn++) state = state * 6364136223846793005u + 1;
}
