# After a move or rollback `getppid` gives 0

- Status: open
- Test: `tests/bugs/images/a-moved-ranks-parent-is-0`
- Rank: 2 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. A tree of up to 64 wrappers and children moves and rolls back with its pids, pipes and statuses.
- Shows: 338 becomes 0. A watchdog that compares parents takes its launcher for dead, and `kill(getppid(), ...)` would signal the rank's own process group.
- The tester's cause: crates/library/checkpoint/restorer/namespaces.rs:60: the parent is the warden, outside the pid namespace.
- The tester's remedy: put a waiting process with the old parent's pid in the namespace, which can also lead the old session.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
