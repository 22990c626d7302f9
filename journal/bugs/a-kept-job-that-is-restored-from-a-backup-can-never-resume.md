# A job that a fault or a signal has kept can never resume once its directory is restored from a backup

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-kept-job-that-is-restored-from-a-backup-can-never-resume`
- Rank: 3 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: The old manual's `recovery.md`: a kept job can be resumed if its directories and the `.causeway-job-*` in them are where they were.
- Shows: `SIGTERM` to `run` keeps a job that has appended to a file since its snapshot. Its whole directory is copied by `cp -a` or `tar`, and put back at the same path. `resume` says that the file "has been moved, removed or replaced, so another process writes there too", and `--feed` does not help. No file is changed.
- Cause: [The fix for suspended jobs](a-suspended-job-that-is-restored-from-a-backup-can-never-resume.md) accepts copies only of open files that are untouched since the snapshot. The journal knows those that the job has changed by their inode numbers (read).
- Repeats: 4 of 4 at ed0d58b5, and the control is right.

## The fix

The refusal stays, so a job of which only such a copy is left is still lost. To undo changes in copies, every record would have to go by name and content, and a wrong match would cut another file.
The refusal now says why, and that the original must be put back, resumed and suspended before it is archived. The manual says so too.

The script used to ask that the copy resume. It now asks for the refusal with that advice, that no file has changed, and that following the advice gives the right result from a copy.
