# An agent whose state is restored from before the job starts a lost rank a second time

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/an-agent-with-an-old-disk-starts-a-lost-rank-again`
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Shows: a node loses its processes with no reboot, and its agent starts on an old copy of its state. The rank runs `main` again, with no rollback, and the job hangs. With a faster delivery that was set aside, its receiver got two processes' messages as one series, and `run` gave 0.
- The tester's cause: the file `starts` was believed until the machine rebooted.
- Repeats at 6ecf0dcb: 3 of 3 for a founder, and 1 of 1 for a spawn's child

## The fix

The record of starts is kept in memory, and the disk proves nothing. See [Starting a rank once](../starting-a-rank-once.md).
