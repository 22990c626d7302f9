# A node that is lost with unwritten files goes unreported if its rank exited non-zero

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-lost-node-is-not-reported-once-its-rank-has-exited-non-zero`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: It exits 1 for a skipped `MPI_Finalize`, unprotected lost node, failed write or output, or unserved path. `write` and `close` may succeed for data that never arrives; the job fails afterwards.
- Shows: After `MPI_Finalize` a cloud rank saves, and exits with 99, "start me again". Its node is lost. `run` gives 99, and names neither the node nor `restart`, which has 4 of its 12 MB.
- The tester's cause: A non-zero exit is logged before the writes are home. membership/src/event.rs:460 then drops the loss of a dead member, and line 463 any loss in a doomed job.
- The tester's remedy: Log any uncleared node's loss as a fault that outranks the code.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The log now lists each node that is given up before it has cleared. `run` names it, and any loss gives 1 in place of the program's status. See [Closing a job](../closing-a-job.md).
