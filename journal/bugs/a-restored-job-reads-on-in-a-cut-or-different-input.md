# A suspended job whose directory was restored reads on in a cut or different input, and succeeds

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-restored-job-reads-on-in-a-cut-or-different-input`
- Rank: 2 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: The old manual's `undo.md`: a changed input that the job had open at the snapshot stops a rollback, and so `resume`.
- Shows: The job has an input of 3 MB open. Its directory comes back from a backup, with that file cut short. `resume` says nothing, the rank gets the end of the file, and the status is 0. With another version under that name, it reads that from the old offset. If the directory has stayed, the same replacement is refused.
- Cause: `Noted::of`, in `crates/state/undo/src/open_files.rs`, notes a size and a tail only for files that are open for writing. So once the store is a copy, `Noted::is_restored` takes any regular file for an equal copy of an input, and the node's own check is waived (read). It came with [the fix for restored directories](a-suspended-job-that-is-restored-from-a-backup-can-never-resume.md).
- Repeats: 3 of 3 at ed0d58b5, and the control is right.

## The fix

A copy stands for an open file only under `--feed`, and the refusal names the file. A directory's copy needs none, since it has no bytes to differ.

To note a size and a tail for inputs too was rejected: another version of a forcing file often has both. A hash of each open input would cost every snapshot a read of all of them.
