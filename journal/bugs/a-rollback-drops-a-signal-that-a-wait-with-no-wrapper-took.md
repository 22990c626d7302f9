# A rollback drops a signal that a wait with no wrapper took

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-a-signal-that-a-wait-with-no-wrapper-took`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a command that waits for an outsider's signal, and is static, lacks the library or makes the call by itself
- Promise: a rollback drops no signal silently
- Shows: after a lost node the file that was written for the signal is gone, and the job gives 0.
- Cause: only the library's `sigtimedwait` reported, and a command with no library was looked at only at its watched calls.
- Fix: the library's `syscall` reports too. The filter shows every other `rt_sigtimedwait`, which counts as [a signal that nobody sees](../effects-outside-the-job.md#signals-that-nobody-sees).
- Found by: the author of that rule, by reading, and scripted by a fixer (both models)

The library's own waits carry the mark that passes the filter. Otherwise a moved rank's warden, which is static and waits for every signal, would count for life.

A wrong guess: that a wait is shown again after each snapshot, so that nothing need be remembered. The library makes the rest of a timed one, from its own code. So the keeper remembers the process.
That left [a timed wait that is under way in a move](a-rollback-drops-a-signal-that-a-moved-ranks-own-wait-took.md).
