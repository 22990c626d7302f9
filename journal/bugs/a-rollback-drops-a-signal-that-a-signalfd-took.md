# A rollback drops a signal that a `signalfd` took

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-a-signal-that-a-signalfd-took`
- Found by: the author of [the rule for outsiders' signals](../effects-outside-the-job.md#signals-from-outside), and scripted by a tester (both models)
- Kind: wrong answer
- Shows: a rank reads an outsider's signal from a `signalfd`. After a lost node the file that was written for the signal has left its name, and the job gives 0. A signal to `run` is repeated instead.
- Cause: the library reports from its wrapper of handlers and from `sigwait`. This signal is taken by `read`, which neither the library nor the keeper sees.

## The fix

A `signalfd` for such a signal [counts as a contact](../effects-outside-the-job.md#signals-that-nobody-sees) for as long as it is open. A loss keeps the job, unless it has `--may-repeat @signalfd`.
