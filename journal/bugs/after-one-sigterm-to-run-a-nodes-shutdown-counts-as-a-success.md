# After one SIGTERM to `run`, a node's shutdown that cuts the results short counts as a success

- Status: fixed
- Test: `tests/bugs/recovery/signals/after-one-sigterm-to-run-a-nodes-shutdown-counts-as-a-success`
- Rank: 1 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: A stray `SIGTERM` gives 143 even after exit 0; a leftover command gets 10 minutes and then gives 1, unless `--kill-leftovers`.
- Shows: The user stops the model by SIGTERM. 15 s later a node's shutdown kills the command that copies its records. Status 0, with 52 of 60 records. After SIGUSR1 it is 143.
- The tester's cause: `was_sent_sigterm` (membership/src/ending.rs:115) excuses every later SIGTERM on every node, for good (agent/src/job/processes/process.rs:191). It also stops a shutdown from rolling the job back (coordinator/rollbacks.rs:137, read).
- The tester's remedy: Let each of the job's signals excuse one at each keeper, and only near it in time.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The job's `SIGTERM` excuses a keeper's only within 10 s of it. See [Passing signals on](../passing-signals-on.md).
