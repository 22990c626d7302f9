# A long file name makes every rollback fail

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-long-file-name-breaks-the-rollback-half-way`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. What would stop a rollback is announced within seconds, and a new snapshot follows.
- Shows: with a name of 250 bytes the job ends with 75 and "File name too long", after the rollback has begun
- The tester's cause: crates/state/undo/src/restore.rs:99 and aside.rs add `.from-byte-N`, `.inode-N` or `~` to a name that may be full
- The tester's remedy: put pieces and generations in directories of their own, under the unchanged name
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The tester's cause was right. A suffix that the disk finds too long becomes a directory before the name, as in `.from-byte-N/NAME`. Other names stay as the manual gave them.
`the_longest_name_is_set_aside_in_every_way` covers pieces, successive files, and a file that became a directory.
