# A move or rollback silently gives a rank its agent's group again

- Status: fixed
- Test: `tests/bugs/migration/processes/a-move-gives-a-rank-its-agents-group`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: under `setpriv --regid 4242` and agents that run as root, the moved rank has group 0, and so has its result. Status 0.
- The tester's cause: crates/library/checkpoint/src/attributes.rs:36 holds no ids, groups or capabilities, and no survey compares them with the keeper's.
- The tester's remedy: refuse a tree whose credentials differ from its keeper's, or restore them.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. The agent compares the ids, groups and capabilities of each thread in the tree with the keeper's, and refuses. Restoring them would work only under root, and a kept job may be resumed by other agents. See [the design](../states-of-a-process.md).
