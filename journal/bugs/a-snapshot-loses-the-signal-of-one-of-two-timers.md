# A snapshot, move or rollback loses one timer's expiry if two timers have the same signal pending

- Status: open
- Test: `tests/bugs/images/a-snapshot-loses-the-signal-of-one-of-two-timers`
- Rank: 2 (model-labelled)
- Group: pause
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: two one-shot timers with the default `SIGALRM` expire while it is blocked. Linux delivers both, each with its value; after a snapshot only one ever comes. Status 0.
- The tester's cause: crates/library/checkpoint/src/signals.rs:158 takes a signal below 32 to be pending once at most, which is false for timers. The copy that it queues again is merged.
- The tester's remedy: let each timer send its own signal again, by setting it for a time in the past.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
