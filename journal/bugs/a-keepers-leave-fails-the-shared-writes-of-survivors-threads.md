# A keeper's leave fails the shared writes of survivors' threads

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-keepers-leave-fails-the-shared-writes-of-survivors-threads`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A file's shared pointer passes to the first rank that stays, and whoever uses it waits while its keeper's leave is decided.
- Shows: Threads of ranks that stay call `MPI_File_write_shared` while five keepers leave in turn. From 10 to 24 calls fail. A file's default handler only returns the error, so a program that does not read it loses those records.
- Cause: `at_keeper` in crates/library/mpi/src/file/keeper.rs turns to the heir only if the lock itself fails and this rank already knows of the leave (read, and not proved).
- Repeats: 3 of 4 at 4cda1def; the control is right in 4 of 4. 816ad26d is right in 4 of 4, so this is a regression.
- Fix: The keeper's last frame can come before the epoch that names its heir. A rank whose lock fails because of a leave now waits for that epoch.

With three files, one of them atomic, and with threads in the leavers too, 816ad26d also fails 1 to 3 calls a run. The atomic file then often has holes, in both builds. That is left after the fix. All 5 such calls in 3 runs were those of a leaver's own threads.
