# A rank that uses only a session fails if it ends by `execl`

- Status: fixed
- Test: `tests/bugs/endings/a-rank-that-uses-only-a-session-fails-if-it-ends-by-execl`
- Rank: 3 (model-labelled)
- Group: closing
- Found by: a fixer (a model)
- Promise: A program that runs under MPICH runs unchanged, and `run` exits with its status.
- Shows: The job gives 1 for a skipped `MPI_Finalize`.
- Cause: [The fix for `execv`](a-rank-that-uses-only-a-session-fails-if-it-ends-by-exec.md) needs to see the call. The library did not replace `execl`, `execlp` or `execle`, whose arguments vary in number.
- Fix: One piece of assembly turns their arguments into an array, and calls the stand-in for `execv` or its kin.
- Not built: resting as the last session closes. That would hang a rank that goes on to `MPI_Init`, where the others wait for it.
