# A rollback drops a signal that a static command took

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-a-signal-that-a-static-command-took`
- Found by: the author of [the rule for outsiders' signals](../effects-outside-the-job.md#signals-from-outside), and scripted by a tester (both models)
- Kind: wrong answer
- Shows: a static command, which the rank started after the snapshot, handles an outsider's signal. After a lost node the file that was written for the signal has left its name, and the job gives 0. A signal to `run` is repeated instead.
- Cause: the command has no library, so nothing wraps its handler.

## The fix

A static command that handles or blocks such a signal [counts as a contact](../effects-outside-the-job.md#signals-that-nobody-sees). A snapshot follows it, and a loss before that keeps the job, unless it has `--may-repeat @static-signals`.
