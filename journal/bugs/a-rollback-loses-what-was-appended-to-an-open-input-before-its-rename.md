# A replay misses what a producer appended to an open input before it renamed that

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-loses-what-was-appended-to-an-open-input-before-its-rename`
- Rank: 1 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: the job had read 100 observations. The replay reads the image's 10, with status 0 and no warning
- The tester's cause: crates/state/access/src/answer.rs:96: an open file counts as unchanged whenever its name no longer leads to it
- The tester's remedy: judge an open input by a descriptor or handle, not by its name; if it cannot be found, refuse unless it is known to be unchanged
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

An open file that had left its name counted as unchanged. The console now follows it by a descriptor of its own, or by its inode number, and refuses if neither finds it. See [the design](../gaps-in-the-rule-on-inputs.md#doubt).
