# A snapshot's own look at an open temporary file lists unserved directories, and so fails the job

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/snapshot-lists-unserved-directories-and-fails-the-job`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case
- Promise: R5 (a failed snapshot is dropped and the job runs on), V4
- Shows: a cloud rank gives a file in `$TMPDIR` its final name by `link` and `unlink`, and keeps it open. Nothing is faulted, and the program lists no directory. Expected: the snapshot is refused, and the job ends with 0. Got: "the job fails, since a remote rank tried to list a directory that is not served", and status 1 after the whole run.
- Repeats: 3 of 3 runs; the control (`--snapshots off`) is right in 3 of 3. Four seeded runs of random file calls met the same message, one of them with no temporary files.
- The tester's cause: crates/library/checkpoint/src/descriptors/mod.rs:64 `has_name` calls `kept_names` (library/watch/src/kept.rs:74), which opens and lists every directory above the file in search of stores. In a cloud those above `$TMPDIR` are the view's, and the console takes the listing for the program's (read).
- The tester's idea for a fix: look only in the job's known stores, and in none on a node that has none. A refused move asks the same question.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The search for the journal's links now stops where the file's own device ends, since no link can lie beyond.
