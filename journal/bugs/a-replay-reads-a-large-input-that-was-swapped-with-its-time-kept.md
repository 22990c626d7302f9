# A rollback misses the rewriting of a large input that the job has read and renamed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-a-large-input-that-was-swapped-with-its-time-kept`
- Rank: 2 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: after `cp -p` of a file with equal size and time, the replay uses Friday's forcing for Monday, with status 0. Without the job's rename the rollback is refused
- The tester's cause: crates/state/undo/src/inputs.rs:167 drops the time of change of a file that the journal has linked, and crates/state/access/src/answer.rs:68 counts "cannot tell" as equal
- The tester's remedy: note the time of change just after the journal's link; where nothing can be compared, refuse
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The job's rename spoilt the time of change, by which a large input is known. Such a file is now hashed before the job renames or links it. See [the design](../gaps-in-the-rule-on-inputs.md#doubt).
