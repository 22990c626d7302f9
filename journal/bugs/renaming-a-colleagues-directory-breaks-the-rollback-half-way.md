# A job that has renamed a colleague's directory can neither roll back nor resume

- Status: fixed
- Test: `tests/bugs/security/users/renaming-a-colleagues-directory-breaks-the-rollback-half-way`
- Rank: 2 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed. A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75). What would stop a rollback is announced within seconds, and a new snapshot follows.
- Shows: no warning; then status 75 with "Permission denied", and `results` is already cut. `resume` fails alike
- The tester's cause: crates/state/undo/src/writer.rs:376 records a directory's rename as one of each file in it, so restore.rs:207 needs a right that the job never had
- The tester's remedy: undo a directory's rename by one rename
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a directory goes back by one rename, with its files in it. See [planned rollbacks](../planned-rollbacks.md).
