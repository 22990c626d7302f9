# After a move or rollback `getppid` gives 0

- Status: fixed
- Test: `tests/bugs/migration/processes/a-moved-ranks-parent-is-0`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. A tree of up to 64 wrappers and children moves and rolls back with its pids, pipes and statuses.
- Shows: 338 becomes 0. A watchdog that compares parents takes its launcher for dead, and `kill(getppid(), ...)` would signal the rank's own process group.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the rank's parent and its session's leader were outside its pid namespace.
- Fix: [a waiting process](../a-moved-ranks-numbers.md#pids) there has the first keeper's pid, and leads the session.
- Kept closed by: `tests/hosts/numbers.rs`
