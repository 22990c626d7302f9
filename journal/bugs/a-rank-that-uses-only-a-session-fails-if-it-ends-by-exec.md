# A rank that uses only a session still fails if it ends by `exec`

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-rank-that-uses-only-a-session-fails-if-it-ends-by-exec`
- Rank: 3 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Promise: A program that runs under MPICH runs unchanged, and `run` exits with its status.
- Shows: The ranks finalise their session and run `echo` by `exec`. The job gives 1 for a skipped `MPI_Finalize`. Stock MPICH gives 0.
- Cause: `close_session` in mpi/src/lifecycle.rs rests only after `MPI_Finalize`, so such a rank finishes only in an exit handler (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: `execv` and its kin first have such a rank rest, as `MPI_Finalize` does. If the call fails, the next session ends the rest. [`execl` is left](a-rank-that-uses-only-a-session-fails-if-it-ends-by-execl.md).
