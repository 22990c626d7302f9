# A detached job's first console starts on a node that `drain` has just called free

- Status: open
- Test: `tests/bugs/operations/a-first-console-starts-on-a-node-that-drain-called-free`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: `drain` exits with 0 only when no job holds the nodes, and they may then be switched off.
- The tester's cause: `start_console` (crates/tools/cli/src/run/detach.rs) picks an open node before any job exists. The job's first claim is granted without a look at `is_closed` (`may_claim` in crates/control/membership/src/coordinator/consoles.rs), unlike a standby's.
- The tester's idea for a fix: Name the console's node in the request that creates the job, refuse a closed one there, and let `run` try the next node.
This is `a-console-moves-onto-a-node-that-drain-called-free` by another road. `run --detach` asks a node whose agent is slow for a second. `drain` of that node
exits with 0 meanwhile. The console then starts there, the node is switched off, and the job, which has ranks in a cloud and no snapshot, fails.
It showed in 2 of 2 runs, and the control (drained first) is right. The last release has it too.
