# A rollback freezes a rank's view of a file that another rank writes

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-freezes-a-ranks-view-of-a-file-that-another-rank-writes`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the results of an undisturbed run, and a change to a file is seen after any later message.
- Shows: a home rank has a file of under 1 MiB open for reading, to which a cloud rank keeps adding. The user has it open too, as with `tail -f`, when a node is lost. The restored reader gets a file with no name, and never sees another line: it reads 177 of 205, with status 0 and no word.
- Cause: the rollback gives the name to a copy. `choose` in crates/library/checkpoint/src/descriptors/saved.rs asks `is_replaced` only of a descriptor that writes or is served, and compares any other's file with its spare. That was read before the writer froze, so they differ, and the reader gets the spare (read). On a network's disk every changed file goes to a copy, so no other process should be needed there (not tried).
- Repeats: 3 of 3 at 40c9f99f, and the control is right. With both ranks at home it showed in 1 of 4 runs. 953f10fe, which changes such a file in place, is right.
- Fix: any descriptor takes the copy of a file that the rollback lists as replaced. If those are [too many to list](a-rollback-that-copies-many-files-gives-a-rank-the-users-new-namelist.md), a reader takes it if the file was changed after its process began.
