# A job that took a file from an inbox that it had made since the snapshot can never roll back or resume

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-file-taken-from-a-new-inbox-breaks-the-rollback-half-way`
- Rank: 1 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75).
- Shows: the rollback stops half-way with "another process has removed its directory", which is false. Output is already cut, and every `resume` fails alike, despite `--feed`
- The tester's cause: crates/state/undo/src/page.rs records the arrival as the name's old state. restore.rs:227 removes the directory, and :253 then links the file into it
- The tester's remedy: defer such files; check the whole plan before the first change
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the file goes back into the parked directory. See [planned rollbacks](../planned-rollbacks.md).
