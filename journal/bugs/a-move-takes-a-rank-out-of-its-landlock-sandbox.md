# A move or rollback silently takes a rank out of its Landlock sandbox

- Status: fixed
- Test: `tests/bugs/migration/processes/a-move-takes-a-rank-out-of-its-landlock-sandbox`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: `unlink` gives `EACCES` before the move, and removes the file after it. Status 0.
- The tester's cause: crates/library/checkpoint/src/survey.rs:110, `check_process`, knows only of seccomp. The new copy is a child of the keeper, with its rights.
- The tester's remedy: note `landlock_restrict_self` in the library's `syscall` and the watch, and refuse.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. The library's `syscall` notes the call, and a child finds a wrapper's sandbox by counting how many more it can enter. Both refuse. See [the design](../states-of-a-process.md).
