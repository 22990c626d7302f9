# A rollback that copies many files gives a rank the user's new namelist

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-that-copies-many-files-gives-a-rank-the-users-new-namelist`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A snapshot holds the ranks' open inputs of up to 1 MiB, so you may replace a namelist (the old manual's `recovery.md`).
- Shows: a cloud rank has its namelist open, and the user edits that with `sed -i` for the next run. The user also has the job's 100 logs open, as with `tail -f log.*`, when a node is lost. The restored rank reads the new namelist, with status 0 and no word. A home rank does too, if it has opened the file for writing as well, as Fortran does.
- Cause: `rollback_value` in crates/library/checkpoint/src/carrier.rs sends a star once the list of replaced inodes has 500 characters, which is about 70 files. `choose` in descriptors/saved.rs then takes whatever has the name, and passes over the spare. The list grows for the job's whole life. On a network's disk every changed file is on it, so no reader should be needed there (not tried).
- Repeats: 3 of 3 at 40c9f99f. It is right with 10 logs open, with no loss, and at 953f10fe.
- Fix: a star no longer vouches for a file that has a spare and is older than the process. What has the name must hold the spare's bytes, or the rank gets the spare.
- Later: [the list has room for about 7,000 files](a-rank-gets-the-users-replacement-of-a-new-file-if-many-go-to-copies.md).
