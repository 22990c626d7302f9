# After a snapshot or move, a timer that has been set anew or deleted still sends its old signal

- Status: fixed
- Test: `tests/bugs/migration/processes/a-snapshot-makes-a-reset-timer-fire`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A moved job ends with the bits of an undisturbed run. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: a time-out that expired while blocked is set for an hour, and fires at once. Undisturbed, Linux 6.13 and later withdraw that signal.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a stop took each pending signal and queued a plain copy, which the kernel does not connect with its timer.
- Fix: the timer is set for its first missed expiry, and [sends the signal itself](../what-a-pause-keeps.md).
- Kept closed by: `a_timers_pending_signal_is_the_same_stopped_moved_or_not`, in `causeway-mover`
