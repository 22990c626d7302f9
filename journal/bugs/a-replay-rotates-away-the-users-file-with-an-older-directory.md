# A rollback leaves the user's file in the wrong generation of a rotated directory, and the job then deletes it

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-rotates-away-the-users-file-with-an-older-directory`
- Rank: 1 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. A rollback destroys no bytes: they go, synced, to `undone-N`, until rewritten equal; `run` prints where.
- Shows: the job renames `out` to `out.old` and makes a new `out`, where the user puts a file. After a loss it goes with `out.old`: status 0, no copy anywhere
- The tester's cause: crates/state/undo/src/restore.rs:200 and clash.rs:235 take any directory under the name for the old one, so its foreign entries are neither deferred nor a clash
- The tester's remedy: compare directories by identity, as files are
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: directories are compared by birth. See [planned rollbacks](../planned-rollbacks.md).
