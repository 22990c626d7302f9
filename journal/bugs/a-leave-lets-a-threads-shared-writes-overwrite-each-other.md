# A leave sets a file's shared pointer back under another thread, so confirmed records are overwritten

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-lets-a-threads-shared-writes-overwrite-each-other`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Promise: A file's shared pointer passes to the first rank that stays. MPI works at any thread level.
- Shows: A survivor's thread logs by `MPI_File_write_shared` while rank 0 leaves. Records whose write succeeded are not in the file, and the job gives 0.
- Cause: `gather` copies the pointer to its heir before the decision, and `keeper` in mpi/src/file/transfer.rs changes only with the epoch. What other threads add in between is lost (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It does not show at 953f10fe.

## The fix

- Cause: as the tester read.
- Fix: the leaving keeper [holds its own lock](a-leave-lets-a-spawned-ranks-shared-writes-overwrite-each-other.md) from the copy until the decision.
