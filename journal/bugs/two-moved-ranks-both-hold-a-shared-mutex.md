# After a move or rollback, a new thread can get a neighbour's id, and enter the shared mutex that this holds

- Status: open
- Test: `tests/bugs/images/two-moved-ranks-both-hold-a-shared-mutex`
- Rank: 2 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: rank 0's thread takes a recursive, process-shared mutex while rank 1 holds it. Status 0. The script skips ahead in the ids; a long run gets there by itself. hosts.md admits the clash, but only for signals.
- The tester's cause: crates/library/checkpoint/restorer/namespaces.rs:132 gives each rank its own pid namespace, in which its neighbours' ids are free. glibc knows an owner by that id.
- The tester's remedy: one namespace for a group, or a range of ids for each rank.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
