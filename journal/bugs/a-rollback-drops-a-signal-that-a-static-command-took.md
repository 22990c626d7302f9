# A rollback drops a signal that a static command took

- Status: open
- Test: `tests/bugs/rollback/a-rollback-drops-a-signal-that-a-static-command-took`
- Found by: the author of [the rule for outsiders' signals](../effects-outside-the-job.md#signals-from-outside), and scripted by a tester (both models)
- Kind: wrong answer
- Shows: a static command, which the rank started after the snapshot, handles an outsider's signal. After a lost node the file that was written for the signal has left its name, and the job gives 0. A signal to `run` is repeated instead.
- Cause: the command has no library, so nothing wraps its handler.

## Why it is open

Nothing was built. Only a tracer sees such a signal, and a traced command cannot be debugged or trace others. To rule a rollback out at each static command that sets a handler would catch every Go tool, whose runtime sets them all.
