# A rollback that copies many files gives a reader the user's edit

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-that-copies-many-files-gives-a-reader-the-users-edit`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A snapshot holds the ranks' open inputs of up to 1 MiB, so you may replace a namelist (the old manual's `recovery.md`).
- Shows: a home rank has a namelist open for reading, which was written after the rank began. The user edits it with `sed -i`, and has the job's 100 logs open when a node is lost. The restored rank reads the new namelist, with status 0 and no word.
- Cause: since 8283b9c5, `choose` in crates/library/checkpoint/src/descriptors/saved.rs lets a star vouch for any small file that is newer than the process. A home rank that only reads used to compare the bytes, and take its spare. [That fix's page](a-rollback-that-copies-many-files-gives-a-rank-the-users-new-namelist.md) names the case as left.
- Repeats: 6 of 6 at 3d6976fb, and the control is right. A build from before 8283b9c5 is right.
- Fix: [the list has room for about 7,000 files](a-rank-gets-the-users-replacement-of-a-new-file-if-many-go-to-copies.md), so a star is left only beyond that.
