# Under `nohup`, a hang-up still interrupts `shrink`, whose released nodes are then never stopped

- Status: fixed
- Test: `tests/bugs/operations/fleet/nohup-does-not-protect-shrink-and-its-nodes-are-left-running`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (`nohup causeway shrink ... &` and a dropped login, where the cluster file has a `start` command)
- Promise: O12 (the old manual's `nodes.md`: `shrink` stops the nodes that it releases)
- Shows: expected: `shrink` goes on, as `run` does under `nohup`. Got: "interrupted" and exit 1. The resize completes by itself, and east-0 runs on with no NOT STOPPED.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: `interruption` in crates/tools/cli/src/resize.rs:238 catches SIGHUP even if it was ignored (read).
- The tester's idea for a fix: leave an ignored SIGHUP alone, as run/supervise/signals.rs does. `grow`, `move`, `join`, `leave` and `snapshot` share the code.
- Found by: the operator tester (a model)

## The fix

- Cause: the commands caught SIGHUP even if it was ignored.
- Fix: they leave an ignored SIGHUP alone.
