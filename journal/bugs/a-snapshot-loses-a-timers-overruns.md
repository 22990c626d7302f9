# A snapshot, move or rollback takes a timer's missed ticks out of `timer_getoverrun`

- Status: open
- Test: `tests/bugs/images/a-snapshot-loses-a-timers-overruns`
- Rank: 2 (model-labelled)
- Group: pause
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A moved job ends with the bits of an undisturbed run. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: a rank that counts ticks by overruns misses all from before the stop: some 200. Status 0.
- The tester's cause: crates/library/checkpoint/src/signals.rs:88, `Pending::peek`, takes the timer's signal, which resets the kernel's count. Only the copy's `si_overrun` keeps it.
- The tester's remedy: let the timer itself send the signal again, by setting it for its first missed expiry.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
