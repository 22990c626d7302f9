# A detached job runs with no input if its pipe is silent for the first second

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/detached-job-takes-a-slow-pipe-for-empty-input`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (`prepare | causeway run --detach ...`)
- Promise: O6 (X48 excuses it with a note)
- Shows: the input's producer needs 3 s for its first line. Expected "sum 5050" or a refusal. Got a note, status 0 from `run` and `attach`, and "sum 0". The job's own output has no trace of the note.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/run/detach.rs:117 polls standard input for 1 s and then stores none (read; the control agrees).
- The tester's idea for a fix: read a pipe to its end, and say after a second that `run` is waiting for it and that `</dev/null` avoids that.
- Found by: the known tester (a model)

## The fix

- Cause: a second of silence was taken for no input.
- Fix: anything but a terminal is read to its end. After a second `run` says what it waits for.
- Cost: under `ssh` or a script that leaves an open pipe as standard input, `run --detach` needs `</dev/null`.
- Not taken: a process that stays behind and goes on storing the input. `producer | ssh host causeway run --detach` would end early, and the job would take a part of its input for the whole.
