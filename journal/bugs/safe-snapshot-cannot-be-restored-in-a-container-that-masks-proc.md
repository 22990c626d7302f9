# Where a file of /proc is covered, as in containers, snapshots are called safe and none can be restored

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/safe-snapshot-cannot-be-restored-in-a-container-that-masks-proc`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (agents without root, on nodes with a mount over a file in /proc)
- Promise: R1, R4, R5
- Shows: `snapshot` is done and `status` says "safe, at home too". After a loss every node says "cannot mount /proc: not permitted", and the job fails. As root it works.
- Repeats: 3 of 3 runs; the control (nothing covered) 0 of 3
- The tester's cause: the kernel refuses a fresh /proc in a user namespace while part of the old one is covered. The restorer mounts one (crates/library/checkpoint/restorer/namespaces.rs), and a snapshot does not ask whether any node could (inferred).
- The tester's idea for a fix: refuse the snapshot with the cause, and have `run` say that there is none, unless a node has passed a probe that includes the mount.
- Found by: the clients tester (a model)

The agent's probe does include the mount, and a home node that fails it refuses snapshots. But it ran only as the agent started, and the script covers the file later. A home node now probes again for each snapshot, which costs one short process a rank while the job runs.
