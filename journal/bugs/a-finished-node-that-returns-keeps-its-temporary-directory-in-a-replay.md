# A finished node that returns keeps its temporary directory in a replay

- Status: fixed
- Test: `tests/bugs/files/temporary/a-finished-node-that-returns-keeps-its-temporary-directory-in-a-replay`
- Rank: 3 (model-labelled)
- Kind: the job is lost
- Takes: work after `MPI_Finalize`, and two ordinary faults in turn
- Promise: R9, R1. The old manual's `recovery.md`: the job no longer uses a cloud's node that returns "until `grow` offers it again"
- Shows: a cloud rank makes a temporary directory and exits. Its node is paused, is given up as finished, and returns. Rank 0's node is then lost. The rollback puts the cloud rank on its old node, where the abandoned timeline's directory still is. Its `mkdir` fails with `EEXIST`, and so does the job.
- Repeats: 3 of 3. The control, with no pause, passes.
- The tester's cause: from reading. After `LostFinished` the agent disowns a job that is ending, so `discard_temporary_journal` drops its records, which 8ea8be4d keeps only for an abandoned timeline. The rollback may still choose that node.
- Regression: no. 3256a696 fails too, but on another node, as in `a-rollback-after-finalize-leaves-temporary-files`.
- Found by: the core tester (a model)

## The cause and the fix

A node that is lost as finished keeps its seats, and `usable_nodes` took any node with a seat for the job's. Only hosts count now (`Job::occupied_hosts`), so a cloud's node is
not used again. One at home is the rollback's last resort.

The records are still dropped, since an agent cannot tell a job that has closed from one that has gone on without it. From reading, a later move or a second rollback to that node would still meet the old names. That has not been shown.

Cost: none.
