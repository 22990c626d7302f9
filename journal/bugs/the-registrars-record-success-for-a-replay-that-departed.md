# The registrars record success for a replay that departed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `newest`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: a replay that is found at its end to have passed over an input
- Promise: R1
- Shows: `run` exits with 1, and `status` shows no failure
- Found by: the fixer of a replay's inputs (a model)

## The fix

The console judges the replay once the job is closed, and a closed job's log took no event. It now takes a failure, and `run` waits for that before it exits.

What is left: a command that already follows the job returns when that closes, a moment before the verdict. Mending that needs the leader to hold the close for the console, which is not built.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
