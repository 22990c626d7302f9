# Compressing output in a new directory ends the job at a loss

- Status: fixed
- Test: `tests/bugs/recovery/undo/compressing-output-in-a-new-directory-ends-the-job-at-a-loss`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: Losing a node may cost time, and archiving finished output needs no option. The old manual's `undo.md` lists this stop, but no option avoids it.
- Shows: since the snapshot the job has made `january/` and written `january/ocean`. The user runs `gzip` on that, and a node is lost before the next snapshot. The job fails with "has been put into a directory that the job made". Moving the whole directory, or packing it with `tar --remove-files`, does no harm.
- The tester's cause: `at_name` in crates/state/undo/src/clash.rs. The directory has to go, so that the replay's `mkdir` succeeds.
- The tester's idea for a fix: set the directory aside with the other process's files, as [undone bytes](../undone-bytes.md) are, and say where.
- Repeats: 3 of 3 runs at c8f1c125; the control is right.

## The fix

The other process's files [wait in the store](../archived-output.md) until the replay has made the directory again.
