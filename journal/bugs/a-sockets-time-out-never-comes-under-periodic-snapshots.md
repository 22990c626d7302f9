# A socket pair's `SO_RCVTIMEO` never runs out if snapshots come more often

- Status: fixed
- Test: `tests/bugs/migration/processes/a-sockets-time-out-never-comes-under-periodic-snapshots`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Kind: hang
- Trigger: unusual
- Promise: Monotonic clocks see a pause, and processor time goes on; no wait ends early, and no read or write is cut short.
- Shows: with `--snapshots 1`, a read with a time-out of 3 s goes on waiting.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: each stop made the call again, with the socket's whole time.
- Fix: the call [goes on as a `poll`](../what-a-pause-keeps.md) until its first deadline, for sends and partial transfers too.
- Kept closed by: `waits_that_outlast_many_stops_end_on_time`, in `causeway-mover`
