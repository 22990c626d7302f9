# A socket pair's `SO_RCVTIMEO` never runs out if snapshots come more often

- Status: open
- Test: `tests/bugs/images/a-sockets-time-out-never-comes-under-periodic-snapshots`
- Rank: 3 (model-labelled)
- Group: pause
- Found by: a tester (a model)
- Kind: hang
- Trigger: unusual
- Promise: Monotonic clocks see a pause, and processor time goes on; no wait ends early, and no read or write is cut short.
- Shows: with `--snapshots 1`, a read with a time-out of 3 s goes on waiting.
- The tester's cause: crates/library/checkpoint/src/interrupted.rs:156, `rest_of_wait`, knows only time-outs that are arguments. Each stop makes the call again, with its whole time.
- The tester's remedy: read the socket's time-out at the stop, and end the call with `EAGAIN` at its first deadline.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
