# A task that another rank takes keeps a replay behind, so a later `STOP` file fails the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-task-that-another-rank-takes-keeps-a-replay-behind`
- Rank: 2 (model-labelled)
- Found by: a tester (a model), with the independent check's `--defaults`
- Promise: Inputs are held to the lost course only until the replay has caught up.
- Shows: Rank 0 renames a task to `taken-by-0`. In the replay rank 1 takes it. After new work and a new snapshot, `STOP` ends the job with 1 or 75: its results "cannot be trusted".
- Cause: `StandIns::excuse` lets a name with another number stand in only for one of the same rank's, so `taken-by-0` is awaited for good (read). A fix must not let [a fast rank stand in for a slow one](a-fast-rank-ends-the-watch-over-a-slow-ranks-replay.md).
- Repeats: 3 of 3 at 47ae5043; the control is right. It shows on 953f10fe too.
- Fix: a lost course records where each file came from that it has moved. A name of the replay's stands in for one that differs only in its digits if the same file has come to both, whichever rank moved it.
  A fast rank's next task is another file, and so stands in for nothing.
- Left: a new file that is named after the winning rank, such as `result-7-by-0`, is still awaited, since nothing tells it from a slow rank's. That gives a needless stop, and no wrong answer.
