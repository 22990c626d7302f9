# A rollback destroys synced data if two older files have had one name in turn

- Status: fixed
- Test: `tests/bugs/recovery/undo/undone-copy-of-a-rotated-file-is-dropped`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (a node is lost, and the job then fails or is cancelled before it has caught up)
- Promise: R14 (the old manual's `undo.md`: "nothing that `fsync` confirmed is destroyed")
- Shows: the job adds a synced record to `current`, renames it, renames the older file `spare` to `current`, and adds a synced record to that, as with two restart files that take turns. After a rollback the job is cancelled. Expected: both records are in `undone-1`. Got: only one, and no word about the other.
- Repeats: 3 of 3 runs; the control (`spare` keeps its name) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/restore.rs:107 (read). Both copies are set aside under the name that each file had when the job first changed it. `Draft::publish` (disk.rs:74) takes "already exists" for success and drops the second, whose file is then cut back.
- The tester's idea for a fix: put the file's id into the name of its copy when two share one, so that a repeated rollback still finds its own. The pieces at restore.rs:218 have the same flaw.
- Found by: the leads tester (a model)

## The fix

The cause was as read. Of files that had one name in turn, each but the first is set aside as `NAME.inode-N`, and so are its pieces.
