# Touching an open input makes a lost node end the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `touched-open-input`
- Rank: 2 (model-labelled)
- Kind: the job ends where it could go on
- Takes: a `touch`, or a save in place with no change, of an input that a rank keeps open, and a lost node before the next snapshot (some seconds in a lab)
- Promise: R1; the old manual's `undo.md`, Inputs: a file of up to 1 MiB that has its old contents stops nothing
- Shows: status 1, "namelist has been changed by another process while a rank could read it"
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: `check_open` in `undo/src/inputs.rs` (30e20df2) compares stamps alone, where other inputs have a hash (read, not proved)
- The tester's idea for a fix: keep a `Version` and not a `Stamp` in the `readable` list
- Regression: yes: 3256a696 is right (1 of 1)
- Found by: the clients tester (a model)

The cause was as read. An open file of up to 1 MiB is now [known by its hash](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md). A larger one with a new time and its old size still stops a rollback, as any large input does, since an edit in place looks the same.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. It still knows a small file by its bytes.
