# A rank that has used a session fails the job if it ends by `exec` or `_exit` after `MPI_Finalize`

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-rank-that-used-a-session-fails-if-it-ends-by-exec-after-finalize`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: `run` exits with a rank's or abort's code (1 for abort 0), 128 + signal, 143 if cancelled, 127 if unstartable. All of MPI 4.0 and 4.1 works under MPICH's ABI, in C, Fortran and mpi4py, at any thread level; absent extensions fail by name.
- Shows: Rank 0 finalises, and becomes a command that exits with 0. The job gives 1, "exited without calling MPI_Finalize", and rank 1 is killed before it has written anything. Stock MPICH gives 0.
- The tester's cause: library/mpi/src/lifecycle.rs:57 leaves the end to an exit handler, which neither call runs.
- The tester's remedy: Tell the agent whenever a process has closed all of MPI, once its sends are confirmed, and count an exit in that state as finished.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. Between `MPI_Finalize` and any next session such a rank *rests*, and an exit in that stage is a finish. See [Closing a job](../closing-a-job.md).
