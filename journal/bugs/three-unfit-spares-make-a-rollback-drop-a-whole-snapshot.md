# Three spares with full disks make a rollback drop a whole snapshot

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/three-unfit-spares-make-a-rollback-drop-a-whole-snapshot`
- Rank: 2 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A safe snapshot outlives any two nodes, and a random third of a cloud 99 times in 100; a bad image is fetched again. A rank that cannot be rebuilt is tried elsewhere, then from home's copy, and then the job ends with the cause.
- Shows: The safe snapshot is whole and five of the job's cloud nodes have room, but it goes back to home's copy, from before the burst.
- The tester's cause: membership/src/coordinator/rollbacks.rs:107,117 count any three failed nodes against the snapshot, though the fault is each node's own (read).
- The tester's remedy: Give a snapshot up only for the image's fault. Check spares before they are counted on.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: Only holders that had the whole image count against a snapshot. See [the design](../endings.md).
