# `run` ignores any number of SIGTERMs while nobody reads the held lines of a job that has ended

- Status: fixed
- Test: `tests/bugs/operations/jobs/run-cannot-be-interrupted-while-nobody-reads-its-last-output`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: hang
- Trigger: plain use
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once.
- Shows: A job with snapshots ends while its pipe's reader, such as a pager, reads no more. `run` is still there 20 s after the third SIGTERM. Without snapshots it leaves.
- The tester's cause: console/src/supervise.rs:72 prints the held lines with a blocking call, in the task that also runs `pass_signals` (start.rs:259). The `eprintln!` at line 59 can block it in the same way (read).
- The tester's remedy: Read signals on a thread of their own, which never writes.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A thread that never prints reads the signals, and ends the process 5 s after the third interrupt. See [Passing signals on](../passing-signals-on.md).
