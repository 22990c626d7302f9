# A quota that the disk does not enforce stops a rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-quota-that-is-not-enforced-stops-a-rollback`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A kept job can be resumed, and a rollback is refused for room only if the disk is full.
- Shows: root is over a limit on an ext4 disk that only counts quotas, and can write freely. `resume` fails with "no space left for 68 KiB". The job stays kept. A running job's journal also gives up its old files needlessly.
- Cause: since f23db3d3, crates/library/watch/src/quota.rs obeys each limit that `Q_GETQUOTA` gives. It asks neither whether the disk enforces it, nor whether the user is exempt (read).
- Repeats: 2 of 2 at b1482caa. The control is right, and so is a build from before f23db3d3.
- Fix: a limit counts only if `Q_XGETQSTATV` says that the disk enforces it, and the process is not exempt. XFS exempts the number 0, and other disks a process with `CAP_SYS_RESOURCE` in the host's own user namespace.
- Cost: two more calls for each look at a disk with quotas, and up to six more where they are enforced.
- Left: the exemptions and XFS have no test of their own.

A trial allocation would confirm a limit too. It was not built, since it takes room that another rank's write may need.
