# `MPI_Init` waits for good for a rank that uses only sessions

- Status: fixed
- Test: `tests/bugs/mpi/calls/mpi-init-waits-for-good-for-a-rank-that-uses-only-sessions`
- Rank: 3 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Promise: A program that runs under MPICH runs unchanged. All of MPI 4.0 works.
- Shows: One program of a coupled pair stays in `MPI_Init`, and the other in `MPI_Comm_create_from_group`. Stock MPICH runs the pair to its end.
- Cause: `meet_founders` in mpi/src/lifecycle.rs is a barrier that `MPI_Session_init` never enters (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It does not show at 953f10fe.

## The fix

- Cause: as the tester read.
- Fix: a process meets the other founders once, in whichever of the two calls comes first.
