# A replay misses the user's file in a directory that the job made since the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-misses-the-users-file-in-a-directory-that-the-job-made`
- Rank: 1 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: the job runs on defaults with status 0, though `day2/overrides` was there before the loss and is back afterwards
- The tester's cause: crates/state/undo/src/restore.rs:227 defers the file, and journal.rs:358 returns it only at a later snapshot. Nothing holds a look at a deferred name against the replay
- The tester's remedy: return deferred files within the call that makes their directory; stop a replay that asks for one still away
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a new directory is parked whole, and comes back within the replay's `mkdir`, or at the job's end. See [planned rollbacks](../planned-rollbacks.md).
