# When the reader of `run`'s pipe dies, the job's safe snapshot is deleted

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-failed-output-stream-deletes-the-snapshot`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: `tee` or `ssh` dies, `run` gives 141, and `resume j` finds nothing. If `run` itself is killed, the job resumes.
- The tester's cause: console/src/book.rs:203 sends `GiveUp` for any stream error. membership/src/protection.rs:364 ends the job without shelving it.
- The tester's remedy: Make shelving the default of every ending, and name the exceptions: success, `cancel`, a rank's own failure.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: The job is shelved, and `run` exits with 75. See [the design](../endings.md).
