# After a snapshot or move, a timer that has been set anew or deleted still sends its old signal

- Status: open
- Test: `tests/bugs/images/a-snapshot-makes-a-reset-timer-fire`
- Rank: 2 (model-labelled)
- Group: pause
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A moved job ends with the bits of an undisturbed run. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: a time-out that expired while blocked is set for an hour, and fires at once. Undisturbed, Linux 6.13 and later withdraw that signal.
- The tester's cause: crates/library/checkpoint/src/signals.rs:88, `Pending::peek`, takes the timer's signal and queues a plain copy, which no longer belongs to the timer.
- The tester's remedy: let the timer itself send it again, by setting it for a time in the past.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
