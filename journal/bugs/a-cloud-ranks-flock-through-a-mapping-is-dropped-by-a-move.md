# A move drops the shared `flock` that a cloud rank holds through a mapping

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-cloud-ranks-flock-through-a-mapping-is-dropped-by-a-move`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it. A shared `flock` never lapses; if an HDF5 file changes in its exclusive lock's gap, the rank ends naming it.
- Shows: the move home is done, and a writer gets the exclusive lock. Status 0. From a home node the move is refused.
- The tester's cause: crates/library/checkpoint/src/descriptors/locks.rs:174 reads `/proc/locks`, where a served file's locks never show.
- The tester's remedy: ask the mount for the locks of each mapped file, as `Lock::of` does for descriptors.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. The mount now remembers which process locked each opening, and the survey asks it about each mapped file by an extended attribute. Opening the file to ask would have dropped the process's record locks at the `close`. The move is refused, as at home. See [the design](../states-of-a-process.md).
