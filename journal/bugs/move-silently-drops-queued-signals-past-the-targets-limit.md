# A move silently drops a rank's queued signals that pass the target's limit

- Status: fixed
- Test: `tests/bugs/migration/processes/move-silently-drops-queued-signals-past-the-targets-limit`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (the target's agent has a lower RLIMIT_SIGPENDING than the rank has signals queued)
- Promise: V8, V2
- Shows: expected all 3,000 real-time signals, or a refusal. Got under 1,000, a move that is done and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/signals.rs:105-109 ignores the errors of queueing them again (read; the control agrees).
- The tester's idea for a fix: compare the count with the target's limit at staging, and fail the restore on an error. timers.rs:88 and :92 and attributes.rs:95 drop errors alike.
- Found by: the known tester (a model)

The errors of queueing were dropped, and the signals were queued after the verdict, when nothing could be refused. A new copy now queues them before it reports that it is whole, with its limits in place, and a failure refuses the move by name. Errors in reading or setting timers, handlers and a thread's robust list, signal stack and restartable sequences are reported too.
