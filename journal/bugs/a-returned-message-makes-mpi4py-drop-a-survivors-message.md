# After a leave, mpi4py's `recv` throws away a message between two survivors

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-returned-message-makes-mpi4py-drop-a-survivors-message`
- Rank: 1 (model-labelled)
- Group: late-errors
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Each point-to-point message is delivered exactly once, FIFO per pair, across relays and resizes. All of MPI 4.0 and 4.1 works under MPICH's ABI, in C, Fortran and mpi4py, at any thread level; absent extensions fail by name.
- Shows: Two returned notes cost rank 0 two of rank 1's results. `recv` raises class 111 about the note; trying again gives the next result. Status 0.
- The tester's cause: mpi/src/returned.rs:181 makes a successful call return an earlier message's error. mpi4py raises after `MPI_Mprobe`, and drops the matched message. Class 113, `wait`, `isend` and the two-call `bcast` are exposed too (read).
- The tester's remedy: Return a late error only from a call that has done nothing, or has no results and is no step of a compound operation.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: only blocking sends, barriers and `MPI_Finalize` return a late error. See [the decision](../late-errors-and-steps.md).
