# After a rollback, ranks that share a temporary file write to different files, and all but one lose their records

- Status: fixed
- Test: `tests/bugs/files/temporary/rollback-loses-writes-to-a-shared-temporary-file`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (the ranks of a node append to one file in $TMPDIR; a snapshot is taken while they do, and the node is lost)
- Promise: R1, V9, V13
- Shows: each of four ranks should find all its records. Three find none of those since the snapshot ("wrote 9800 records and finds 3206"); status 0, no warning.
- Repeats: 5 of 5 runs; the control 0 of 4, and 0 of 3 with a rollback to a snapshot at which nobody was writing
- The tester's cause: each rank copies the file as it stops (crates/library/checkpoint/src/freeze.rs:113), while others still write, so the images hold different versions. In a rollback each replaces what it finds (temporary/saved/restoring.rs:51) by unlinking it (temporary/placing.rs:98), though earlier ranks have opened it by then. The version that is left may also be an older one (read).
- The tester's idea for a fix: read shared temporary files only once all the node's ranks stand still, and put each in place once. The same skew gets about every other move of such ranks refused with "already in use".
- Found by: the moves tester (a model)

## The fix

- Cause: As the tester read it: each rank read the file while its neighbours still wrote.
- Fix: Ranks that are copied together wait at a gate after they have stopped, and read their files once all are there. Their copies are then equal, so the first to be restored puts the file in place and the others find it. This holds for moves too.
- Cost: Each rank waits for its slowest neighbour before it is copied, and about 2 ms more.
