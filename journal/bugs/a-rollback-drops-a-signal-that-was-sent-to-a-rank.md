# A rollback drops a signal that was sent to a rank, and the file that it asked for

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-a-signal-that-was-sent-to-a-rank`
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Shows: `kill -USR1` to a rank's pid makes it write a restart file. After a lost node that file has left its name, and the job gives 0. Through `run` the signal is repeated.
- The tester's cause: the library reported only `SIGTERM`, so nothing knew of the signal.
- Repeats at 6ecf0dcb: 3 of 3; control right 2 of 2

## The fix

An outsider's signal is [an effect outside the job](../effects-outside-the-job.md#signals-from-outside).
