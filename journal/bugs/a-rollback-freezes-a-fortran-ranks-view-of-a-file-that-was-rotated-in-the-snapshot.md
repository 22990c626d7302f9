# A rollback freezes a Fortran rank's view of a file that was rotated during the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-freezes-a-fortran-ranks-view-of-a-file-that-was-rotated-in-the-snapshot`
- Rank: 2 (model-labelled)
- Group: renamed-in-a-snapshot
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the results of an undisturbed run, and a descriptor goes on naming its file after another node has renamed that (the old manual's `files.md`).
- Shows: a home rank reads a small file that is older than itself, and has it open for writing too, as Fortran does by default. The script does that in Python. As a snapshot is taken, a cloud rank renames the file and makes a new one under its name. After a rollback the reader misses what the cloud rank writes later, with status 0 and no word.
- Cause: [the fix for a read-only descriptor](a-rollback-freezes-a-ranks-view-of-a-file-that-was-renamed-in-the-snapshot.md) checks only `OpenFor::ReadingWithSpare`. A writable descriptor with a spare is listed with no inode number, so the console accepts the new file. `choose` in crates/library/checkpoint/src/descriptors/saved.rs then takes that for an editor's replacement, and gives the rank its spare (read).
- Repeats: 2 of 2 at ed0d58b5, and the control is right. It also shows at 953f10fe. With no new file under the name, the snapshot was called safe and its rollback was refused (seen once).

## The fix

Every descriptor with a spare is listed by its inode, also if it can write, and the console confirms each name. It no longer guesses who has taken one: unless the job has done so since the mark, the snapshot fails.
A user who edits an input in that moment therefore costs one snapshot. The next finds the file renamed or deleted, and is right.

Names outside the job's directories [are confirmed too](a-rollback-freezes-a-view-of-an-outside-file-that-was-renamed-in-the-snapshot.md). A rank of a job that 6ecf0dcb has kept lists only its read-only descriptors.
