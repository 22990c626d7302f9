# A detached job's first console starts on a node that `drain` has just called free

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-first-console-starts-on-a-node-that-drain-called-free`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: `drain` exits with 0 only when no job holds the nodes, and they may then be switched off.
- The tester's cause: `start_console` (crates/tools/cli/src/run/detach.rs) picks an open node before any job exists. The job's first claim is granted without a look at `is_closed` (`may_claim` in crates/control/membership/src/coordinator/consoles.rs), unlike a standby's.
- The tester's idea for a fix: Name the console's node in the request that creates the job, refuse a closed one there, and let `run` try the next node.
This is `a-console-moves-onto-a-node-that-drain-called-free` by another road. `run --detach` asks a node whose agent is slow for a second. `drain` of that node
exits with 0 meanwhile. The console then starts there, the node is switched off, and the job, which has ranks in a cloud and no snapshot, fails.
It showed in 2 of 2 runs, and the control (drained first) is right. The last release has it too.

## The fix

- Cause: as the tester read it. There was a second gap too: between a job's creation and its console's first claim, the job did not hold the console's node.
- Fix: one record, `CreateDetached`, creates the job and names its console's node, and the leader refuses it for a closed node. The console also looks before it begins its transcript, which lets `run` try the next node. A drain that comes between that look and the record fails the start with "try again".
- Weighed: a second record straight after `Create` could be lost alone when the leader changes. `run` in the foreground is not refused on a drained machine, since a login node's agent is often drained on purpose.
- Cost: one more request at a detached start. The log has a new kind of record, and old ones are read as before.
- Other tests: membership's `nodes::a_detached_job_holds_its_consoles_node_from_its_creation_or_is_refused`.
