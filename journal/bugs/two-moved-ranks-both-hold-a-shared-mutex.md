# After a move or rollback, a new thread can get a neighbour's id, and enter the shared mutex that this holds

- Status: fixed
- Test: `tests/bugs/migration/processes/two-moved-ranks-both-hold-a-shared-mutex`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: rank 0's thread takes a recursive, process-shared mutex while rank 1 holds it. Status 0. The script skips ahead in the ids; a long run gets there by itself. hosts.md admits the clash, but only for signals.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: each moved rank's pid namespace gives out its neighbours' ids, by which glibc knows a lock's owner.
- Fix: a new thread whose id a neighbour has [gives way to another](../a-moved-ranks-numbers.md#thread-ids). That page names the threads that are not checked.
- Kept closed by: `tests/hosts/numbers.rs`
