# Two nodes that shut down seconds apart end the job

- Status: fixed
- Test: `tests/bugs/recovery/signals/two-nodes-that-shut-down-seconds-apart-end-the-job`
- Rank: 1 (model-labelled)
- Kind: the main job ends, though it has a safe snapshot
- Takes: an ordinary fault. A cloud reclaims two spot nodes: their ranks get `SIGTERM`, and the nodes are not off in the same instant.
- Promise: R1, R6; the old manual's `recovery.md`, "A node shuts down: as a dead one".
- Shows: `job j failed: rank 2 (m2) on east-0 was lost with its node`, status 1, and no rollback. With no `SIGTERM` first, the same losses roll back.
- Repeats: 3 of 3 with the nodes off 3 s apart, 1 of 1 at 0.7 s, 0 of 3 at 0 s. The control passed 2 of 2.
- The tester's cause: `rollbacks::loss` (membership/src/coordinator) gives nothing unless every reported death went with a lost node. When east-0 is lost, east-1's rank has died of `SIGTERM` and east-1 is not lost yet. `after_faults` in decide.rs holds the deaths back, but falls through to `Event::Lost`, which buries east-0's ranks. From reading, a node that crashes or reboots while another shuts down does the same.
- The tester's idea for a fix: where a rollback is due anyway, let it mend deaths by a stray `SIGTERM` too.
- Regression: no, the last landed code fails too.
- Found by: the core tester (a model)

## Fix

The tester's cause was right. A rollback that a loss calls for now mends deaths by a stray `SIGTERM` too. Such a rank restarts on its own node, and if that goes as well the job rolls back again. Calling that node lost at once would save the second rollback, but is a guess.
