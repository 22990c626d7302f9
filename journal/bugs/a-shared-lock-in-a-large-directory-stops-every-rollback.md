# A rank's shared lock in a directory with over 2,048 names below it stops the rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-shared-lock-in-a-large-directory-stops-every-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job is kept for a lapsed shared lock only if another process has changed a file in or below its directory. What would stop a rollback is announced within seconds.
- Shows: A rank has a shared `flock` on an empty file, above 2,100 older outputs. No file changes. When its node is lost the job ends with 75, with no earlier warning.
- Cause: `Bridge::check` in crates/state/undo/src/locks/bridge.rs refuses whenever `disk::small_tree` gives up (read).
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.

## The fix

The bound was meant for syncs, which have another way. The check now walks the whole tree, which costs such a rollback one `lstat` for each name.
