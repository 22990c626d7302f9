# A staggered shutdown of all nodes loses the last checkpoint

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-staggered-shutdown-of-all-nodes-loses-the-last-checkpoint`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault: all of a job's home nodes shut down, 8 s apart, as by a loop over ssh, and ranks save on SIGTERM
- Promise: the one of a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint
- Shows: the job fails, and its directory has neither checkpoint. Rank 0's is in undone-1, as the fix's page admits. Rank 1's is nowhere, which it does not admit.
- Repeats: 2 of 2. The control, 3 s apart, passes.
- The tester's cause: home-0 leaves after 5 s, since home-1 has had no signal yet. The rollback then kills rank 1 while it saves, and its restored copy never gets the SIGTERM.
- The tester's idea for a fix: at home, wait almost the whole 20 s before leaving, and do not roll back onto nodes that are all ending. Or give a rank that is restored on an ending node the signal again.
- Regression: yes, from d2c897ce. e5adb7ec and 3256a696 keep both.
- Found by: a review tester (a model)

## The fix

The change was undone, so [the bug that it had fixed](a-slow-shutdown-of-a-home-node-ends-the-job.md) is open again. That one ends the job, but keeps its checkpoints.
