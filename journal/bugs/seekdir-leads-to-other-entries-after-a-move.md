# After a move or rollback, `seekdir` in a temporary directory leads to other entries

- Status: fixed
- Test: `tests/bugs/migration/open-files/seekdir-leads-to-other-entries-after-a-move`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: 17 of 22 places from `telldir` give another file's name, or none. Status 0.
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs:520 lets a listing that has reached its end move, and the directory is made anew, with other offsets.
- The tester's remedy: note `telldir` in the library and count that stream as in the middle of a listing, or give places that are counts.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. `telldir` marks the listing, which refuses until it is closed. Counts would not do, since the new directory has another order. See [the design](../states-of-a-process.md).
