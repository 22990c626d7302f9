# After a rollback, all that a Fortran rank writes to a rotated log is lost

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-loses-the-lines-of-a-rotated-fortran-log`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: A job that rolls back ends with the files of an undisturbed run. If a file that a rank had open has been moved or replaced, a new snapshot follows, or the rollback is refused.
- Shows: A rank opens an earlier segment's log with `position='append'`, and its lines are still in Fortran's buffer at the snapshot. The log is rotated by a rename and a new empty file. After a lost node, neither file gets any of the rank's lines, from before or after. The status is 0 and there is no warning, also if 10 s pass before the loss. Home and cloud ranks are alike.
- Cause: A file that is open for reading and writing, and is older than the process, counts as an input (`spare`, crates/library/checkpoint/src/descriptors/saved.rs). If another file has its name, `choose` gives the rank a nameless, read-only copy, though the real one still has a name (read). Writes then fail with `EBADF` (seen), which gfortran does not report.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: a replaced file counts as a log if the old one still has a name in the job's directories, or the new one is empty. A snapshot follows, and a rollback before that is refused. See [planned rollbacks](../planned-rollbacks.md).
