# Home's copy is never tried on a rank's own node

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/homes-copy-is-never-tried-on-a-ranks-own-node`
- Rank: 3 (model-labelled)
- Kind: the job is lost
- Takes: a lost node, a newest snapshot that a rank's own node cannot restore, and an open input that only that node has
- Promise: R1. The old manual's `recovery.md`, A rollback: "the job goes back to home's copy"
- Shows: rank 0 fails twice on home-0, and then on two other nodes, which lack its input. The job goes back to home's copy, which home-0 could restore, but tries it only on two more strangers, and fails. The manual allows three.
- Repeats: 3 of 3. The control, in which every node has the input, passes.
- The tester's cause: since 128b2be6 a node's own ranks leave it at its second failure. `Rollback::failed` and the new seats outlast the change of snapshot, so the own node stays the last resort (coordinator/rollbacks.rs, `plan`). The failure that spent the first snapshot also counts against the second (protection.rs, `roll_back`).
- Regression: yes. 3256a696 restores home's copy on home-0, and ends with 0, 2 of 2.
- Found by: the core tester (a model)

## The cause and the fix

The tester's cause is right. When a rollback turns to an older snapshot, a node that has failed gets back those displaced ranks whose images it made (`plan`).
The older snapshot's tries count from 0.

Forgetting every failure was considered. Three nodes with full disks would then spend both snapshots.

Cost: a node that can restore nothing is tried once more.
