# A colleague's archived log stops a rollback at its last step

- Status: fixed
- Test: `tests/bugs/security/users/a-colleagues-rotated-log-breaks-the-rollback-half-way`
- Rank: 3 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole. A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75).
- Shows: a colleague moves their log, to which the job had appended, as a node is lost. Status 75, `results` is already cut, and `resume` gives 1
- The tester's cause: crates/state/undo/src/rollback.rs:167 makes the copy after all else is undone, and only then finds that it would have another owner (renewal.rs:126)
- The tester's remedy: make all copies before the first change
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: every store makes all its copies, and checks its room, before any changes a file. See [planned rollbacks](../planned-rollbacks.md).
