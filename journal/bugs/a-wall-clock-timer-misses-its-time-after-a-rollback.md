# A timer that was set for a time of day is late by all the time since the snapshot

- Status: fixed
- Test: `tests/bugs/migration/processes/a-wall-clock-timer-misses-its-time-after-a-rollback`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault or a move, in a program that times its last checkpoint with `TIMER_ABSTIME`
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: after a rollback of 4 s the timer was 4 s late. From home's copy that can be an hour, and the allocation ends first.
- Cause: every timer was saved as its time left, which is all that the kernel tells.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

The library stands in for `timer_settime` and `timer_delete`, and notes up to 256 timers that were set for a time. Those on a wall clock are saved as that time. It costs a scan of that table in each call.

Letting every timer on `CLOCK_REALTIME` follow the wall clock would need no table, but a watchdog that is set for 60 s at each step would then fire in any longer rollback.
A handle leads to the kernel's id only from glibc 2.33. With an older one, or a raw system call, the timer still stands still.

That table has since gone: [all timers now count a rollback as a pause](../clocks-in-a-rollback.md).
