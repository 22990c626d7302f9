# After a move, a write through a hard link in $TMPDIR never reaches the job's file

- Status: fixed
- Test: `tests/bugs/files/temporary/write-through-a-scripts-hard-link-is-lost-after-a-move`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (the job script hard-links a file of the job's directory into $TMPDIR)
- Promise: V2, V13
- Shows: the rank reads the file, moves, and updates it in place with `fsync`. Expected the job's file to change, or a refusal. Got the old contents and status 0. The update is only on the cloud node's disk.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:254 requires all links only of a name that the rank has already written (read).
- The tester's idea for a fix: mark such a copy as parted from a link, and stop the job by name when it is first changed or when the other name changes; or refuse the move.
- Found by: the known tester (a model)

Only a written file had to bring all its links. Now any that the rank has used must, or the move is refused by name. One that it has not used, and that has several links, stays behind, so its first use stops the job with the cause.
