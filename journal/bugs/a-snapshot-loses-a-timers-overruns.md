# A snapshot, move or rollback takes a timer's missed ticks out of `timer_getoverrun`

- Status: fixed
- Test: `tests/bugs/migration/processes/a-snapshot-loses-a-timers-overruns`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A moved job ends with the bits of an undisturbed run. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: a rank that counts ticks by overruns misses all from before the stop: some 200. Status 0.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a stop took each pending signal and queued a plain copy, which the kernel does not connect with its timer.
- Fix: the timer is set for its first missed expiry, and [sends the signal itself](../what-a-pause-keeps.md).
- Kept closed by: `a_timers_pending_signal_is_the_same_stopped_moved_or_not`, in `causeway-mover`
