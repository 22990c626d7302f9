# After a rollback, a rank and another process both hold one exclusive `flock`

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-lets-a-rank-past-another-processs-flock`
- Rank: 1 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Promise: Locks hold across all nodes. If another process has got a lock since the snapshot, the rollback waits for that.
- Shows: A rank appends to a list under `flock`. A script holds that lock, as `flock FILE COMMAND` does, when a node is lost. The replay gets the lock at once, while the script still has it. Status 0, no warning.
- Cause: flock(1) opens its file only for reading. So crates/state/undo/src/other_writers.rs passes it over, renewal.rs takes it for a reader and gives the name to a copy, and the lock stays on the old inode (read).
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.

## The fix

The cause was right. An exclusive `flock` now counts however its file was opened: the rollback waits 3 s for it, and is then refused with nothing changed. Where the lock may be a lost rank's own, as on NFS, the file stays in place, so the lock
still keeps the replay out. A process that has the file open for reading, and locks it only after the rollback, still cannot be told from `gzip`.
