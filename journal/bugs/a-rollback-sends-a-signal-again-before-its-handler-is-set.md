# A rollback sends a signal again before the program has set its handler, and so kills the job

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-sends-a-signal-again-before-its-handler-is-set`
- Rank: 1 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A rollback is an announced epoch; spawns are redone without repeated output, and signals are sent again.
- Shows: The ranks had handled a SIGUSR1. After a lost node they die of it: status 138, nothing saved, and the snapshot is dropped.
- The tester's cause: agent/src/job/processes/signals.rs:48 sends the backlog as soon as the rank runs. The snapshot is from the set-up, as a job's first always is, and has no handler yet.
- The tester's remedy: Log whether each rank caught the signal, and hold its repeat until the rank catches it again. Take a snapshot after a signal.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A repeated signal waits until the rank catches, ignores or blocks it. See [Passing signals on](../passing-signals-on.md).
