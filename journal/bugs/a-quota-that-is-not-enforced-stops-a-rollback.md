# A quota that the disk does not enforce stops a rollback

- Status: open
- Test: `tests/bugs/undo/a-quota-that-is-not-enforced-stops-a-rollback`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A kept job can be resumed, and a rollback is refused for room only if the disk is full.
- Shows: root is over a limit on an ext4 disk that only counts quotas, and can write freely. `resume` fails with "no space left for 68 KiB". The job stays kept. A running job's journal also gives up its old files needlessly.
- Cause: since f23db3d3, crates/library/watch/src/quota.rs obeys each limit that `Q_GETQUOTA` gives. It asks neither whether the disk enforces it, nor whether the user is exempt (read).
- Repeats: 2 of 2 at b1482caa. The control is right, and so is a build from before f23db3d3.
