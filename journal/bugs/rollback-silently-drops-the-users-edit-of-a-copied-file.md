# After the job has run `cp`, a rollback silently drops what the user adds to that file

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-silently-drops-the-users-edit-of-a-copied-file`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R13 (a clash with another process ends the job). X40 excuses only writes that add no bytes within 2 s; this one adds bytes, 5 s later, on a local disk.
- Shows: after a snapshot the job runs `cp template settings`. The user appends a line 5 s later, and a node is lost. Expected: "holds more than the job wrote" and the line kept, as when the job made the file with `echo`. Got: no word, status 0, and the line is in no file, since what is set aside goes at success.
- Repeats: 3 of 3 runs; the control (`echo` in place of `cp`) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/ledger.rs:46 counts each call by the length that it asks for (read). `cp` tries `FICLONE`, counted as a write of u64::MAX bytes (library/watch/src/decode.rs:105), and then `copy_file_range` of 2 GiB. So the tally allows any size and any time, and clash.rs can never fire for that file.
- The tester's idea for a fix: bound these calls by their source's size. `cat`, Python's `shutil.copy` (sendfile), and for the time stamp any `chmod`, `touch` or mapping (ledger.rs:51) blind the check in the same way.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The size and stamp that a call left now replace the length that it asked for, once it has returned. Bounding it by the source's size would have been wrong for a source that grows. See [Whose change is it?](../whose-change.md).
