# A rollback freezes a mapping of a file that was renamed during the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-freezes-a-mapping-of-a-file-that-was-renamed-in-the-snapshot`
- Rank: 2 (model-labelled)
- Group: renamed-in-a-snapshot
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the results of an undisturbed run, and read-only shared mappings go on showing their files (the old manual's `moving.md`).
- Shows: a home rank has a read-only shared mapping of a small file, and no descriptor. A cloud rank renames the file as a snapshot is taken. After a rollback the mapping misses what the cloud rank writes later, with status 0 and no word.
- Cause: [the fix for a read-only descriptor](a-rollback-freezes-a-ranks-view-of-a-file-that-was-renamed-in-the-snapshot.md) checks no names of mapped files at the mark. `find` in crates/library/checkpoint/restorer/memory.rs maps the spare if the name is missing or has another file (read).
- Repeats: 2 of 4 at ed0d58b5, and the control is right. The two right runs went back to the snapshot before the renaming, so the script now asks twice for one. It also shows at 953f10fe.

## The fix

The agent lists each shared mapping of data by its inode, and the console confirms the names [as it does for descriptors](a-rollback-freezes-a-fortran-ranks-view-of-a-file-that-was-rotated-in-the-snapshot.md).
A mapping of a copy that an earlier restore has supplied is left out: it never has its name's inode, so it would fail every snapshot.
