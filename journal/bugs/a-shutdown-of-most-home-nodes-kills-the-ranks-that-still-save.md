# A shutdown of most home nodes kills the ranks that still save

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-of-most-home-nodes-kills-the-ranks-that-still-save`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault: so many home nodes shut down that the snapshot is lost, one of the job's stays, and ranks take different times to save on SIGTERM
- Promise: the one of a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint: a last checkpoint is not given up for a rollback that cannot succeed
- Shows: three of four nodes leave early. The job fails with "no snapshot is left to go back to", and three of six checkpoints are never written. With one rank a node, saving after 1, 1 and 15 s, two were undone and the third was never written.
- Repeats: 3 of 3. Ranks that needed 15 s, and not 19, got through once. The control passes.
- The tester's cause: `can_outlive` in agent/src/daemon/ending.rs takes one unsignalled neighbour for proof that the job can go on. It does not ask whether the images outlive all the signalled nodes.
- The tester's idea for a fix: leave only if the safe snapshot can be restored without every node that is ending. That means asking the holders of each signalled node's images, and not any eight.
- Regression: yes, from d2c897ce. e5adb7ec and 3256a696 keep all six.
- Found by: a review tester (a model)

## The fix

The change was undone, so [the bug that it had fixed](a-slow-shutdown-of-a-home-node-ends-the-job.md) is open again. That one ends the job, but keeps its checkpoints.
