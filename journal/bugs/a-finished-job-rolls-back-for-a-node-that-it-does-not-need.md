# A finished job rolls back for a node that it does not need

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-finished-job-rolls-back-for-a-node-that-it-does-not-need`
- Rank: 3 (model-labelled)
- Kind: work is done again, or the job fails if something stops the rollback
- Takes: rank 0 of a fixed-size job works on after `MPI_Finalize`, and a node whose ranks have exited with 0 is lost
- Promise: The old manual's `commands.md`, `run` exits with 0 if "every rank exited with 0"
- Shows: `east-0 stopped answering, so the job rolls back`
- Found by: the core tester (a model). A fixer wrote the script.
- Regression: no. 3256a69 has it.

The cause and the fix are [those for an elastic job](an-elastic-job-fails-when-a-finished-ranks-node-goes-off.md). A later rollback also finds a node for the ranks of one that was dropped in this way.

Cost: the node's images are not replaced, since a finished job takes no snapshot. After several such losses a rollback may go to home's copy.
