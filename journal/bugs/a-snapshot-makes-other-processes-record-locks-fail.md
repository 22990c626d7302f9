# During each snapshot, other processes' record locks are refused on a file on which a rank holds only a `flock`

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-snapshot-makes-other-processes-record-locks-fail`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a rank has a shared `flock`, as HDF5 takes on an input, and another tool uses `lockf` or `fcntl` on that file)
- Promise: V2, F5 (the documents mention no lock of the library's own)
- Shows: an outside process takes and drops `lockf(F_TLOCK)` on the file while three snapshots are taken. Expected: never refused, since `flock` and record locks do not meet. Got: 47 to 103 refusals, one a millisecond.
- Repeats: 3 of 3 runs; the control (no snapshot) is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/descriptors/locks.rs:152, `offer` (read). The copies signal to each other by record locks on the user's file, which any lock to the end of the file overlaps. A snapshot has no second copy, and takes them all the same.
- The tester's idea for a fix: take no marker for a snapshot, and in a move signal through the agents or a file of the job's own.
- Found by: the leads tester (a model)

A rank is now told why it is stopped, and takes no marker locks for a snapshot or in a rollback. A move still takes them, for its duration: they are the only way in which two copies on different hosts see each other go.
