# An elastic job fails when a finished rank's node goes off

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-elastic-job-fails-when-a-finished-ranks-node-goes-off`
- Rank: 3 (model-labelled)
- Kind: a false failure
- Takes: rank 0 works on after `MPI_Finalize`, and a cloud node whose rank has exited with 0 is lost meanwhile.
- Promise: The old manual's `commands.md`, `run` exits with 0 if "every rank exited with 0"; the old manual's `epochs.md`, an elastic job that loses a node "can still exit with 0".
- Shows: `job j failed: rank 1 (m1) on east-0 was lost with its node`, status 1. The empty node cannot be released first: `shrink` is refused ("the job is ending"), and `drain` is pending. A fixed-size job rolls back for such a node.
- Repeats: 3 of 3. The control passed 1 of 1.
- Regression: no, the last landed code fails too.
- Found by: the core tester (a model)

## The cause

The log does not know of clean exits, so the loss of a node was the death of every rank that had a seat on it.

## The fix

Once the job has finished, a node reports `Finding::Finished` when all its ranks have exited with 0 and it has nothing left to send home. That is what closing the job asks of it too.
A relay passes this on only if the node falls silent, and the leader then logs `Event::LostFinished`, which drops the node and buries nobody. The event is new, so old logs replay as before.
A node does not report it while it has a recorded temporary file, which a former neighbour could yet look for.
`a_node_lost_after_finalize_fails_the_job_only_if_its_rank_had_not_exited` checks that a rank which is lost at work after `MPI_Finalize` still fails the job.

Rejected:

- Forgiving an elastic job's losses after its end. No other rank takes over what a rank does after `MPI_Finalize`.
- Letting go of a domain that has no process left. That misses the other nodes of rank 0's domain, and gives up their images early.
- Logging each node's end. Every job would pay in entries and round trips.

Cost: one more finding, relay message and log entry.

At first only relays remembered the report; [the leader now does too](a-finished-nodes-reboot-fails-an-elastic-job.md). A rank that never used MPI and exits while the job still runs counts as lost with its node.
The job holds the node until it closes, so `drain` waits as before.
