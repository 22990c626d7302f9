# A move or rollback silently drops `mlockall`, `mseal`, dropped capabilities, `PR_SET_MDWE` and socket options

- Status: fixed
- Test: `tests/bugs/migration/processes/a-move-drops-mlockall-seals-and-other-settings`
- Rank: 3 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: all five are gone, with status 0. So were `PR_SET_DUMPABLE`, `PR_MCE_KILL`, the rank's parent-death signal, `F_SETSIG`, `F_SETOWN` and its output pipe's size.
- The tester's cause: crates/library/checkpoint/src/scheduling.rs:60 and descriptors/objects/pair.rs:23 carry fixed lists, and nothing looks at the rest.
- The tester's remedy: read every setting that the kernel shows in both copies, and refuse on a difference that is not documented.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. All are carried, but dropped capabilities and `PR_SET_DUMPABLE`, which refuse by name. Comparing both copies would not protect a snapshot. As root the script meets that refusal, so the rest is shown by `crates/state/mover/tests/processes/states.rs`. See [the design](../states-of-a-process.md).
