# A wrapper's signal waits for 10 minutes after a rollback

- Status: fixed
- Test: `tests/bugs/endings/a-wrappers-signal-waits-after-a-rollback`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model), in an unreleased fix
- Promise: A signal to `run` goes on to every rank.
- Shows: The wrapper's trap does not run.
- Cause: After a rollback a new `SIGUSR1` waited for the rank's handler, though the rank ignored it.
- Fix: A new signal that a wrapped rank ignores does not wait.
