# A job that looks at and appends to a colleague's file fails after a rollback, blaming another process

- Status: fixed
- Test: `tests/bugs/recovery/undo/appending-to-a-colleagues-file-fails-the-replay`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed.
- Shows: nobody else touched the group's `catalogue`. The replay is stopped as "cannot be trusted", with status 75
- The tester's cause: crates/state/undo/src/restore.rs:293 ignores that only the owner can set a time, and inputs/replay.rs hands on the answer with the old one
- The tester's remedy: hand on the time that the rollback really left, with a warning
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The tester's cause was right. The replay's read set gets the time that the rollback left, and `run` warns if the job has asked for the old one. Linux lets only the owner set a time, and a copy would have
another owner. The earlier interval also records the file as changed by the job, or a later rollback to home's copy would blame another process for the same time.
