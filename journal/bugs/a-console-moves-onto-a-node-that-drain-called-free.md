# A node that `drain` has called free can still become a detached job's console

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-console-moves-onto-a-node-that-drain-called-free`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault (the console's node is lost after its standbys' nodes were drained)
- Promise: O11, O10 (`drain` returns when the nodes may be switched off)
- Shows: `drain home-5 home-6` prints "free to switch off" and exits with 0, while both run the job's standbys. The console's node is lost. Expected: a node that is not drained takes over. Got: one of those two does, and switching it off as told makes the job roll back a second time. The job still ended with the right output.
- Repeats: 3 of 3 runs; the control (two other nodes are drained) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/consoles.rs:35, `may_claim` (read). A silent console's place goes to any standby, drained or not. Nothing ends a standby whose node is drained, and new ones are sought only every 10 s (crates/tools/cli/src/run/daemon.rs, `RECRUITING_PERIOD`).
- The tester's idea for a fix: have `drain` wait until standbys have been replaced, and let one on a drained node exit.
- Found by: the leads tester (a model)

## The fix

- Cause: standbys were known to nobody but their console.
- Fix: the log lists them, the job holds their nodes, and only a listed one may take over. The console learns within 0.5 s that one's node is drained, and replaces it, so `drain` returns when the job has new standbys.
- Cost: one more small request every 0.5 s for each detached job.
- Also: refusing the drained standbys' claims alone would have left the job with none for 10 s. [Who holds a node](../who-holds-a-node.md) has the design.
