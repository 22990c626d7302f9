# Ranks leave `MPI_Session_init` before rank 0's script has prepared their input

- Status: fixed
- Test: `tests/bugs/mpi/calls/ranks-leave-session-init-before-rank-0s-script-has-prepared-their-input`
- Rank: 2 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Promise: A program that runs under MPICH runs unchanged, with the same results.
- Shows: Rank 1 reads the old input, and the job gives 0. Under stock MPICH, or with `MPI_Init`, both read the new one. The MPI standard itself promises no such wait.
- Cause: Only `MPI_Init` calls `meet_founders` of mpi/src/lifecycle.rs (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.

## The fix

- Cause: as the tester read.
- Fix: a first `MPI_Session_init` waits for the other founders too.
