# A move or rollback drops an open-file-description lock that a rank holds through a mapping

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-record-lock-held-through-a-mapping-is-dropped-by-a-move`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: the move is done, and a writer can then lock the table that the rank has mapped. Status 0.
- The tester's cause: crates/library/checkpoint/src/descriptors/locks.rs:179 looks in `/proc/locks` only for `FLOCK` lines with its own pid. An `OFDLCK` has no pid.
- The tester's remedy: have the library note each mapping whose opening holds a lock, at `mmap`, `flock` and `fcntl`.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. Any such lock on a file that the process maps as data refuses the move if the process has ever asked for one, since the kernel names no owner. A lock from a raw call or an inherited descriptor is missed. The first fix refused for those too, and so for any neighbour's lock, which cost ordinary jobs their snapshots. Wrappers and children are now checked too. See [the design](../states-of-a-process.md).
