# A replay misses what a producer appended to an open input before it renamed that

- Status: open
- Test: `tests/bugs/undo/a-rollback-loses-what-was-appended-to-an-open-input-before-its-rename`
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
