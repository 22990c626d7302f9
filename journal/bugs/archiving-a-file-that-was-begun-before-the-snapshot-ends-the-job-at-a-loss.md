# Archiving a file that was begun before the snapshot ends the job at a loss

- Status: fixed
- Test: `tests/bugs/recovery/undo/archiving-a-file-that-was-begun-before-the-snapshot-ends-the-job-at-a-loss`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: Losing a node may cost time, and archiving finished output needs no option. The old manual's `undo.md` lists this stop, but no option avoids it.
- Shows: a rank appends to `out/january` before and after a snapshot, and goes on to `out/february`. Its node is lost, and the user moves the finished file to an archive before the rollback. The job fails with "has been moved, removed or replaced". So does a loss in the seconds after the `mv`, until the next snapshot is safe. A history file that takes longer than a snapshot's period to fill always spans one. It was first seen with a Fortran model whose short-lived output file happened to be open in the snapshot.
- The tester's cause: `in_file` in crates/state/undo/src/clash.rs finds the file gone. Appends save no old bytes, so the journal has nothing to put back.
- The tester's idea for a fix: keep a descriptor or a link for each older file that the job has appended to, and give the name to a copy of its old part, as for other archived files. A link makes `gzip` refuse the file, as in [rotated restarts](user-cannot-compress-a-restart-file-that-the-job-has-rotated.md).
- Repeats: 3 of 3 runs at b57c1ef9; the control is right.

## The fix

The rollback [retrieves the file](../archived-output.md), and gives its name to a copy. [Compressing it on NFS](compressing-an-older-file-on-nfs-stops-a-rollback.md) is left.
