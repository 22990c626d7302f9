# A cut just after a node's shutdown ends the job

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-cut-after-a-nodes-shutdown-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: the main job ends, though it has a safe snapshot
- Takes: two faults. A cloud node shuts down, and before it is given up its cloud is cut off for over 20 s, as when the relays' machines go off with the nodes.
- Promise: R1, C6; the old manual's `recovery.md`, "A node shuts down: as a dead one".
- Shows: during the cut, `the job is ending (rank 2 (m2) on east-0 was killed by signal 15)`, and status 143. With no `SIGTERM` first, the job waits, and rolls back when the cut heals.
- Repeats: 2 of 2. The control passed 1 of 1.
- The tester's cause: `after_faults` (membership/src/coordinator/decide.rs) lets `timers.terminated` run for `SHUTDOWN_TIME_MAX` during a cut, in which no node can be found lost.
- The tester's idea for a fix: start that timer afresh while the dead rank's domain is not live.
- Regression: no, the last landed code fails too.
- Found by: the core tester (a model)

## Fix

The tester's cause was right. The 20 s begin afresh when a cut heals, as no node can be found lost during one.
