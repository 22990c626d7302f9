# A new leader forgets that a node had finished

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-new-leader-forgets-that-a-node-had-finished`
- Rank: 3 (model-labelled)
- Kind: a false failure, or a needless rollback. No data is lost
- Takes: three faults while a rank works on after `MPI_Finalize`. A finished node goes off, the leader changes before it is given up, and the node's relays or the node itself restart before the new leader has heard those relays
- Promise: The old manual's `epochs.md`, How a job ends
- Shows: every rank exits with 0, and the job gives 1: "rank 1 (m1) on east-0 was lost with its node"
- Cause: only the leader and the relays remember that a node has finished. [The fix for two faults](a-finished-nodes-reboot-fails-an-elastic-job.md) says why the log does not
- Regression: no
- Found by: a fixer (a model)

## How it ended

The log now lists finished nodes, at most one batch a second. See [the rule on endings](../endings.md).
