# A colleague's directory inside a new one of the job's stops a rollback half-way

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-colleagues-subdirectory-breaks-the-rollback-half-way`
- Rank: 2 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75). What would stop a rollback is announced within seconds, and a new snapshot follows.
- Shows: status 75 with "Permission denied"; `history` is already cut, and `out/day1` has gone
- The tester's cause: crates/state/undo/src/clash.rs:241 assumes that any entry can wait. Moving a directory needs the right to write in it, so deferred.rs:26 fails
- The tester's remedy: check every needed right before the first change, in the audit too; or park the job's directory whole
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a new directory is parked whole, and comes back within the replay's `mkdir`, or at the job's end. See [planned rollbacks](../planned-rollbacks.md).
