# A replay silently reads new forcing through a shared mapping

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `mapped`
- Rank: 2 (model-labelled)
- Kind: wrong answer, status 0
- Takes: forcing that a rank has mapped with `MAP_SHARED`, a change to it in place, and a node lost before the next snapshot
- Promise: R1
- Shows: `friday friday` for `monday friday`
- Regression: from 30e20df2, which stopped the rollback. The code before that had no check
- Found by: the fixer of a replay's inputs (a model)

## So far

Stopping the rollback was built, and ended [a job that is steered through such a mapping](rollback-cuts-a-shared-mapping-off-from-its-file.md). The two make the same calls.

A new snapshot now follows the change, so the window is seconds where it was the whole period. A rollback before that warns, and the first course's results are kept if the replay writes others. A store through another process's mapping is seen only once it has changed the file's time.

A load makes no call, so nothing says which of them saw the old bytes, and no replay can be shown the change at the same point. See also [why no check can decide](replay-takes-appended-observations-at-an-earlier-step.md#why-no-check-can-decide).

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
