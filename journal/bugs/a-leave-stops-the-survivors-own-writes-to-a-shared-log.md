# After a leave, the survivors' independent writes to an open MPI file are all dropped

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-stops-the-survivors-own-writes-to-a-shared-log`
- Rank: 1 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: The old manual's `elastic.md`: only collective calls fail on a communicator that lost a member
- Shows: `MPI_File_write_shared`, and `MPI_File_write_at` in atomic mode, write 0 of 20 records. They return class 76, which a file's default handler never shows. Status 0.
- The tester's cause: mpi/src/window/access.rs:243 fails every window request once any member has left, even between survivors. The shared pointer and atomic mode use a window.
- The tester's remedy: After a leave, fail only the requests whose target has left, and release the leaver's locks.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: a request fails only if its target is lost. A leaver's locks are released, and it hands a file's shared pointer to the first rank that stays.
