# A leave hands a file's shared pointer to a rank that died earlier

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-hands-a-files-shared-pointer-to-a-dead-rank`
- Rank: 3 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Promise: A file's shared pointer and atomic mode pass to the first rank that stays, and outlive the death of any other.
- Shows: Shared writes go on after rank 1's death. Once rank 0 has left, every one fails.
- Cause: `keeper` in mpi/src/file/transfer.rs passes over ranks that have left, but not those that were dead at the leave (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It could not be tried at 953f10fe.

## The fix

- Cause: as the tester read.
- Fix: the heir is the first rank that outlasted the keeper. All ranks see the same order of losses, and so agree on it.
