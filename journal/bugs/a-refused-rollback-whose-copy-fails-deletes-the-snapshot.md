# If a refused rollback's directory cannot be written, the nodes' whole images are deleted too

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-refused-rollback-whose-copy-fails-deletes-the-snapshot`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75). A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: The job's disk lacks room for the images. `run` gives 1, "Nor can it be kept". With room made, `resume j` finds nothing.
- The tester's cause: console/src/protection.rs:154 reports a failed undo, which ends in `GiveUp` and not `Shelve`. Any error of the copy does this.
- The tester's remedy: Shelve first, and treat the copy into a directory as a step that can be tried again.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: A refusal shelves the job. The copy comes afterwards, and can be tried again. See [the design](../endings.md).
