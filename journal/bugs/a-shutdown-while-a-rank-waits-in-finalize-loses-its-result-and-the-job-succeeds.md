# A shutdown while a rank waits in `MPI_Finalize` loses its result, and the job succeeds

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-while-a-rank-waits-in-finalize-loses-its-result-and-the-job-succeeds`
- Rank: 2 (model-labelled)
- Kind: lost data and a false success
- Takes: a node's shutdown while its rank waits in `MPI_Finalize` for a slower one, work after that call, and a handler that exits with 0
- Promise: R1. The old manual's `recovery.md`: the job waits to see whether the node follows, "also if the rank handles the signal and then exits or aborts, even with 0 after `MPI_Finalize`"
- Shows: Python runs its handler, `sys.exit()`, when the call returns. The job has a safe snapshot, but `run` prints nothing and exits with 0. `part.1` is missing
- Repeats: 3 of 3; the control, with no handler, rolls back and passes
- The tester's cause: since b761a685, `was_signalled_late` asks whether the whole job had finished. This rank had called `MPI_Finalize` before the signal, so it had not dealt with it
- The tester's idea for a fix: also count the signal as late if the rank's own stage was already `Finalizing` or `Drained`
- Regression: of b761a685: 32cc6048 rolls back and is right, 2 of 2. e5adb7ec and 3256a696 are wrong too
- Found by: a review tester (a model)

## Why it stayed open

Doubting every signalled rank [lost checkpoints](a-shutdown-of-all-nodes-undoes-the-checkpoint-of-a-job-that-ended-cleanly.md). The rank's stage and its keeper's word reach the agent by two ways, so their order there proves nothing.
The library would have to say whether it had seen the signal when `MPI_Finalize` began. That was not tried.

## How it ended

The order of signal and call is no longer asked. By [the rule on endings](../endings.md) the job exits with 143.
