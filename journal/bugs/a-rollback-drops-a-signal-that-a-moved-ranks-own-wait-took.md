# A rollback drops a signal that a moved rank's own wait took

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-a-signal-that-a-moved-ranks-own-wait-took`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a timed `rt_sigtimedwait` by the program's own instruction that is under way in a move, an outsider's signal, and a loss before the next snapshot
- Promise: a rollback drops no signal silently
- Shows: after a lost node the file that was written for the signal is gone, and the job gives 0.
- Cause: the library makes the rest of a timed wait from its own code. The old keeper remembered the process, but the new one saw only the library's address.
- Fix: for a wait from the library's code, the keeper reads the program's address from the continuation's record on the thread's stack.
- Found by: the fixer of [the wait with no wrapper](a-rollback-drops-a-signal-that-a-wait-with-no-wrapper-took.md), by reading, and scripted later (both models)

Counting every continued wait would have been simpler, but a wrapped `sigtimedwait` is continued in the same way, and its rank would have lost its rollbacks.
Making the whole wait again, with no continuation, would let periodic snapshots keep it from ever timing out.
