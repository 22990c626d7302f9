# A snapshot, move or rollback loses one timer's expiry if two timers have the same signal pending

- Status: fixed
- Test: `tests/bugs/migration/processes/a-snapshot-loses-the-signal-of-one-of-two-timers`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: two one-shot timers with the default `SIGALRM` expire while it is blocked. Linux delivers both, each with its value; after a snapshot only one ever comes. Status 0.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a stop took each pending signal and queued a plain copy, which the kernel does not connect with its timer.
- Fix: the timer is set for its first missed expiry, and [sends the signal itself](../what-a-pause-keeps.md).
- Kept closed by: `a_timers_pending_signal_is_the_same_stopped_moved_or_not`, in `causeway-mover`
