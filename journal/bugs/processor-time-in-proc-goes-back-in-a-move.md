# The processor time in /proc/self/stat starts again from zero in a move

- Status: open
- Test: `tests/bugs/moves/processor-time-in-proc-goes-back-in-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that reads it there, as `psutil` does
- Promise: processor time goes on
- Shows: 200 ticks before the move, and 1 after it.
- Cause: the new copy is a new process, and Linux has no call that sets those counters.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

The library would have to hand out an edited copy of that file at `open`, which a program that keeps it open and reads again would find frozen. A `syscall` instruction of the program's own has the same cause. [The other ways to see it are fixed](../limits-of-a-move.md).
