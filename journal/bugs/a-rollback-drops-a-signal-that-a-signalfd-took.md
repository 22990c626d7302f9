# A rollback drops a signal that a `signalfd` took

- Status: open
- Test: `tests/bugs/rollback/a-rollback-drops-a-signal-that-a-signalfd-took`
- Found by: the author of [the rule for outsiders' signals](../effects-outside-the-job.md#signals-from-outside), and scripted by a tester (both models)
- Kind: wrong answer
- Shows: a rank reads an outsider's signal from a `signalfd`. After a lost node the file that was written for the signal has left its name, and the job gives 0. A signal to `run` is repeated instead.
- Cause: the library reports from its wrapper of handlers and from `sigwait`. This signal is taken by `read`, which neither the library nor the keeper sees.

## Why it is open

Nothing was built. To wrap `read` would put the library into every program's reads, and still miss `fread` and raw calls. To count each holder of a `signalfd` as signalled would rule out all its rollbacks, and ask for one snapshot after another.
