# After a rollback, SIGUSR1 does not reach a wrapper's trap for ten minutes

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-keeps-a-signal-from-a-wrappers-trap`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: Signals to `run` go on to every rank, and a wrapper rolls back with its rank.
- Shows: The wrapper turns SIGUSR1 into a stop file, and the program ignores the signal. No file has come after 20 s; the ten minutes are read.
- Cause: `pass_signals` holds the signal back until the rank's own process catches it (read).
- Repeats: 3 of 3 in a build with afb50396; the control is right. A build from before that series is right, as is 953f10fe.
- Fix: A new signal that a wrapped rank ignores does not wait.
