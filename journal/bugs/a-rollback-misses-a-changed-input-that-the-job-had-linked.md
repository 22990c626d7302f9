# A rollback misses the change of an input that the job has linked

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-misses-a-changed-input-that-the-job-had-linked`
- Rank: 1 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: the user copies an older namelist of equal size over it with `cp -p`. The first day runs again with dt = 900 for 300, with status 0
- The tester's cause: crates/state/undo/src/inputs.rs:152 drops hash and time of change of any file with a shape record, which a link or `chmod` makes too. clash.rs:271 looks only for a later time
- The tester's remedy: hash the file as the rollback would leave it, and count any other stamp as foreign
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

A file with any record lost its hash. It is now hashed as the rollback would leave it. See [the design](../gaps-in-the-rule-on-inputs.md#doubt).
