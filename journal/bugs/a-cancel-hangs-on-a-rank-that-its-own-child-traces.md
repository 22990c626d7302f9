# A cancel hangs on a rank that its own child traces

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-cancel-hangs-on-a-rank-that-its-own-child-traces`
- Rank: 3 (model-labelled)
- Group: endings
- Found by: a tester (a model)
- Promise: `cancel` and `MPI_Abort` end the whole job, and `run` then exits with 143 or the abort's code.
- Shows: Ranks run under `strace -D`. `cancel` gives 4, `run` does not end, and the ranks and their stopped tracers stay on the nodes. `MPI_Abort` hangs in the same way if a wrapper has started `strace -p` in the background.
- Cause: `ToKeeper::Kill` in keeper/src/process.rs stops all descendants, the tracer among them. `Child::kill` then waits for the rank, which cannot end until its tracer runs or dies. The other descendants are killed only after that wait (read, and seen in the processes' states).
- Repeats: 2 of 2 at 3d6976fb, and 1 of 1 with the abort; the control is right. The build from before 16058a56 is right in 3 of 3, so this is a regression.

## The fix

The keeper now kills all that it has stopped before it waits for any, so a stopped tracer holds nothing up.
