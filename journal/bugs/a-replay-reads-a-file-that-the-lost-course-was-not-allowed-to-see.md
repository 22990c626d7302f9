# A rollback runs though a directory that was closed to the job has been opened

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-a-file-that-the-lost-course-was-not-allowed-to-see`
- Rank: 1 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: the lost course could not reach a colleague's file, and used climatology. After the colleague's `chmod` the replay uses the file, with status 0 and no word
- The tester's cause: crates/state/undo/src/inputs/walk.rs:96 notes nothing for `EACCES`, and for a directory on a path only its kind is compared
- The tester's remedy: note a refusal as an answer
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

`EACCES` was not noted. It now counts as a look at the directory's mode and, in another user's directory, as finding the name absent. See [the design](../gaps-in-the-rule-on-inputs.md#doubt).
