# A rollback freezes a rank's view of a file that was renamed during the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-freezes-a-ranks-view-of-a-file-that-was-renamed-in-the-snapshot`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the results of an undisturbed run, and a descriptor goes on naming its file after another node has renamed that (the old manual's `files.md`).
- Shows: a home rank has a small file open for reading, and a cloud rank renames it as a snapshot is taken. After a rollback the reader has a file with no name, and misses all that the cloud rank writes later, with status 0 and no word. No other process takes part.
- Cause: the reader saves the name before the other rank has frozen. A read-only descriptor with a spare is not among the open files that the console checks at the mark, and `choose` in crates/library/checkpoint/src/descriptors/saved.rs takes a missing name for a removed input (read).
- Repeats: 4 of 4 at 40c9f99f, and the control is right. It also shows at 953f10fe.

## The fix

A rank reports such descriptors too. If the name does not have the file as the console notes them, and the job has not taken it since the mark, the snapshot is refused, as it is when the reader itself meets the rename.
The job must have changed that name before the mark, or the file must lie beside it. So a user who removes or edits an input in that moment costs no snapshot.

To look for the file by its number in the restore was rejected: it may have gone to a copy, and the user may have edited it under its new name. To check these names at a rollback would have forbidden the user to replace a namelist.

Left: nothing is recorded before the first snapshot, so a rename into another directory during that one still passes. Names outside the job's directories are not checked.
