# A snapshot that was called safe is gone after its nodes lose power together and come back

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/safe-snapshot-does-not-outlive-a-power-cut`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (three nodes lose power within the kernel's write-back delay; the script needs root and loop devices)
- Promise: R4, and design.md's "data that was confirmed as saved is never lost" (X47 excuses it, and R6 promises only two nodes)
- Shows: `snapshot` says done, and all three nodes reboot with what their disks held. Expected a rollback, as when the disks were synced first. Got "it has lost its copy, and no snapshot is left" and status 1.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/mover/src/archive.rs:3: images are never synced (read; the control agrees).
- The tester's idea for a fix: sync the images of a snapshot that the user asked for, and of home's copy, before calling it safe.
- Found by: the known tester (a model)

Each image or shard, its label, the stored code and their directories are now synced before the node reports them. That holds for every snapshot, since any may be the one that is needed. The ranks run meanwhile, but a snapshot is safe only once its holders' disks have taken it.
