# A cancel hangs on a rank whose tracer is stopped

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-cancel-hangs-on-a-rank-whose-tracer-is-stopped`
- Rank: 3 (model-labelled)
- Group: endings
- Found by: a tester (a model)
- Promise: `cancel` ends the whole job, and `run` then exits with 143.
- Shows: A rank runs under `strace -D`, and the user stops both with SIGSTOP. After `cancel` they stay on the node, and `run` does not end.
- Cause: `kill_together` in crates/daemons/keeper/src/descendants.rs kills only the processes that it has stopped itself. The keeper then waits for the rank, [as it used to](a-cancel-hangs-on-a-rank-that-its-own-child-traces.md). A keeper that has had no agent for 9 s also stops its descendants (read).
- Repeats: 2 of 2 at 8bffbcb2; the control is right. The build from before 16058a56 hangs too, so this is no regression.

## The fix

The tester's cause held. `kill_together` now kills every descendant, whoever has stopped it.
