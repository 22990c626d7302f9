# A rank that uses only a session fails if it ends by `execl`

- Status: open
- Test: `tests/bugs/mpi/calls/a-rank-that-uses-only-a-session-fails-if-it-ends-by-execl`
- Rank: 3 (model-labelled)
- Group: closing
- Found by: a fixer (a model)
- Promise: A program that runs under MPICH runs unchanged, and `run` exits with its status.
- Shows: The job gives 1 for a skipped `MPI_Finalize`.
- Cause: [The fix for `execv`](a-rank-that-uses-only-a-session-fails-if-it-ends-by-exec.md) needs to see the call. The library does not replace `execl`, `execlp` or `execle`, whose arguments vary in number.
- Not built: replacing those in assembly. Resting as the last session closes would hang a rank that goes on to `MPI_Init`, where the others wait for it.

73491eed sent `execl` and its kin through the stand-in for `execv`, by an assembly stub. That fixed this, but [overflowed a small signal stack](execl-overflows-a-signal-stack-before-mpi-init.md), and was undone.
