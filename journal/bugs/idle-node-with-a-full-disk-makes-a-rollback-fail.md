# One idle node with a full disk makes a rollback end the job at its first try

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/idle-node-with-a-full-disk-makes-a-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1, R6; the old manual's `recovery.md`: "If a node cannot rebuild a rank, the rank is tried on another"
- Shows: three of home's four nodes run ranks, and the snapshot is safe. The idle node has under 256 MiB free for images. A busy node is lost. Expected: the rank restarts on one of the two others, which hold its image already. Got: it is given to the idle node, "an image needs 1 MB, and ... can spare only 1, and no snapshot is left to go back to", and status 1, with no second try.
- Repeats: 4 of 4 runs; the control (the idle node has room) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/participant/images.rs:168 reports any failed fetch as `lacks_image`, and coordinator/rollbacks.rs:91 then gives the whole snapshot up, although the fault is the target's own (read). Unused nodes are preferred as targets, and nothing has ever checked their disks.
- The tester's idea for a fix: tell "no holder has it" from "this node cannot take it", and treat the second as a failed node, so that the rank is placed elsewhere. A read-only or broken state directory takes the same path.
- Found by: the rollback tester (a model)

## The fix

- Cause: any failed fetch spent the snapshot.
- Fix: a failure on a node that the rollback chose counts as that node's. After one, the snapshot's holders come first, so many idle nodes with full disks cost one try.
- Cost: a snapshot that is really gone is given up after three tries instead of one.
