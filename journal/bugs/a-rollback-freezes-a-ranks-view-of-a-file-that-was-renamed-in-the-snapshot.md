# A rollback freezes a rank's view of a file that was renamed during the snapshot

- Status: open
- Test: `tests/bugs/undo/a-rollback-freezes-a-ranks-view-of-a-file-that-was-renamed-in-the-snapshot`
- Rank: 2 (model-labelled)
- Group: frozen-spare
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the results of an undisturbed run, and a descriptor goes on naming its file after another node has renamed that (docs/files.md).
- Shows: a home rank has a small file open for reading, and a cloud rank renames it as a snapshot is taken. After a rollback the reader has a file with no name, and misses all that the cloud rank writes later, with status 0 and no word. No other process takes part.
- Cause: the reader saves the name before the other rank has frozen. A read-only descriptor with a spare is not among the open files that the console checks at the mark, and `choose` in crates/library/checkpoint/src/descriptors/saved.rs takes a missing name for a removed input (read).
- Repeats: 4 of 4 at 40c9f99f, and the control is right. It also shows at 953f10fe.
