# A colleague's `chmod` of their inbox stops a rollback half-way

- Status: fixed
- Test: `tests/bugs/security/users/a-colleague-who-closes-a-directory-breaks-the-rollback-half-way`
- Rank: 2 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75). What would stop a rollback is announced within seconds, and a new snapshot follows.
- Shows: 12 s after `chmod g-w` there is no warning or new snapshot. A loss gives 75 with "Permission denied", and `results` is already cut
- The tester's cause: neither crates/state/undo/src/journal.rs:320 nor `Rollback::check` asks for the rights that restore.rs:212 needs
- The tester's remedy: plan each step first, and check its rights, in the audit too
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: rights, owners and directories are checked before the first change, and by the audit, so a new snapshot follows. See [planned rollbacks](../planned-rollbacks.md).
