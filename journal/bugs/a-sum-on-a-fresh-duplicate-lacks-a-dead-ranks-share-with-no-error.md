# A sum on a fresh duplicate lacks a dead rank's share, with no error

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-sum-on-a-fresh-duplicate-lacks-a-dead-ranks-share-with-no-error`
- Rank: 2 (model-labelled)
- Group: owed-failure
- Found by: a tester (a model)
- Promise: If the dead are dropped at a barrier that may lie inside a step, and some survivor has had no other error, the next collective call on the world fails.
- Shows: A program does not read its barriers' codes, and a rank dies in a first inner loop. The next collective call, `MPI_Comm_dup`, succeeds. So does the sum on the duplicate, with 900 for 1200, and the job gives 0.
- Cause: Only `Call::check` in mpi/src/collective/call.rs takes the owed failure. `Communicator::duplicate` sends nothing and never gets there (read). mpi4py's `allreduce` of objects also makes a duplicate of each new world.
- Repeats: 3 of 3 at 40c9f99f; the control is right.
- Fix: The collective calls that send nothing take the failure too. They make duplicates, subsets, topologies and windows.
