# A finished cloud's relay comes back and fails the job

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-finished-clouds-relay-comes-back-and-fails-the-job`
- Rank: 3 (model-labelled)
- Kind: false failure
- Takes: a rank that works on after MPI_Finalize, no snapshot, and a cloud whose finished nodes and relays all go off before a relay returns
- Promise: after the loss of a finished node "the job can exit with 0" (the old manual's `epochs.md`:92)
- Shows: Every rank exits with 0, and the job gives 1: "rank 1 (m1) on east-0 was lost with its node"
- Repeats: 3 of 3; the control passes
- The tester's cause: `Finding::Finished` lives only in the relays' memory until the node is silent (128b2be6). Akin to messages/a-finished-nodes-reboot-fails-an-elastic-job
- The tester's idea for a fix: Log that a node has finished when it says so. That would mend both, and let `drain` free such a node
- Regression: no; 3256a696 does the same
- Found by: the operator tester (a model)

## The fix

The cause, the fix and the cost are [those of a finished node's reboot](a-finished-nodes-reboot-fails-an-elastic-job.md).
