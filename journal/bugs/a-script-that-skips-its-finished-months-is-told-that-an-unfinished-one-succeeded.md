# A script that skips its finished months is told that an unfinished one has succeeded

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-script-that-skips-its-finished-months-is-told-that-an-unfinished-one-succeeded`
- Rank: 1 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: status 0 means that every rank exited with 0, and a job that Slurm queues again is resumed.
- Shows: a script runs months under one `--name`, and skips those in its archive. The second is suspended and queued again. Its call then exits with 0 and runs nothing, the script archives the month, and Slurm says `COMPLETED`.
- Cause: `take_turn` in `cli/src/batch/record.rs` takes the first recorded call with that directory and name, which is the finished month, though the arguments differ. It assumes that a script repeats all its calls.
- Fix: calls are compared by all their arguments, and an unfinished call goes before a finished one. A name alone resumes only if no other call has it, and never passes a call over.
- Repeats: 3 of 3 on a build from about f3e6ab47; the control is right, and so is the release at 953f10fe.
