# A thread's own working directory is lost in a move or rollback, so it overwrites another's file

- Status: fixed
- Test: `tests/bugs/migration/processes/a-threads-own-working-directory-is-lost-in-a-move`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: after `unshare(CLONE_FS)` and `chdir("member1")`, the thread's `result` replaces the main thread's. Status 0.
- The tester's cause: crates/library/checkpoint/src/thread.rs:114 makes every thread with `CLONE_FS | CLONE_FILES`, and only one directory is saved. A thread's own descriptor table goes the same way (read).
- The tester's remedy: compare each thread's directory and descriptor table with the leader's (`kcmp`), and carry or refuse.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. A thread with a directory, descriptors, a namespace or a seccomp filter of its own refuses by name. See [the design](../states-of-a-process.md).
