# A segment that waits for its name ignores SIGINT and SIGTERM, and is started later

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-queued-segment-ignores-sigterm-and-starts-later`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: hang
- Trigger: plain use
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once.
- Shows: Of four `run --name ocean --wait 3600` that start together, three outlive three SIGTERMs each. When the first ends, each creates its job, starts its ranks, and only then signals them.
- The tester's cause: console/src/start.rs:239 catches the signals before `create`, which waits for up to `--wait` if another job got the name first. Nothing reads them until it returns.
- The tester's remedy: Leave at any interrupt until the job exists. Go back to the first wait if the name is taken.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. Until its job exists, `run` leaves at any of the six signals. See [Passing signals on](../passing-signals-on.md).
