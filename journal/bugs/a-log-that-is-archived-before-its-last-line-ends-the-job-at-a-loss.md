# A log that is archived before its last line ends the job at the next loss, with no warning

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-log-that-is-archived-before-its-last-line-ends-the-job-at-a-loss`
- Rank: 2 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: If a file that a rank had open at the snapshot is moved, `run` says so within seconds and a new snapshot follows.
- Shows: The user moves an open log to an archive. The rank writes its last line and closes it. Nothing is said and no snapshot follows. At a loss 10 s later the job rolls back, no node can restart the rank, and it ends with 75. A cloud rank fares alike. If the log is moved after that line, the job goes on.
- Cause: `missing` (crates/state/undo/src/open_files.rs) skips each file whose inode the job has changed. The record of that change has the new name, so `Past::locate` finds it in place, and nothing gives the old name back (read).
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: an open file counts as in place only if the rollback would leave that very file under its name. See [planned rollbacks](../planned-rollbacks.md).
