# A deferred file returns into a public copy of the job's private directory

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-makes-a-private-directory-public-for-a-deferred-file`
- Rank: 2 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: after a rollback and a cancel, `private/` has mode 755 for 700, so all can read the user's file
- The tester's cause: crates/state/undo/src/deferred.rs:59 makes missing directories with the default mode
- The tester's remedy: keep the directory itself with its deferred files
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a new directory is parked whole, and comes back within the replay's `mkdir`, or at the job's end. See [planned rollbacks](../planned-rollbacks.md).
