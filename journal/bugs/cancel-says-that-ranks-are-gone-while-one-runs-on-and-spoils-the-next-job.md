# `cancel` says "its ranks are gone" while one runs on, and that spoils the next job's result

- Status: fixed
- Test: `tests/bugs/operations/jobs/cancel-says-that-ranks-are-gone-while-one-runs-on-and-spoils-the-next-job`
- Rank: 1 (model-labelled)
- Group: orphans
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: The old manual's `commands.md`: `cancel` ends the job everywhere
- Shows: A home node's agent has died. `cancel` gives 0. The next job succeeds in the same directory. The old rank then writes "step 1" over its "step 2".
- The tester's cause: A lost node counts as cleared (tools/cli/src/inspect.rs:153), but its keepers wait 120 s for an agent (keeper/src/process.rs:26). Only ranks of a job with snapshots are fenced.
- The tester's remedy: Stop a rank whose agent has been absent for the node time-out, until one returns. Have `cancel` name unconfirmed nodes.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A keeper stops its rank and commands after 9 s without an agent, until one finds that the job still wants them. `cancel` names the nodes that did not confirm. See [Closing a job](../closing-a-job.md).
