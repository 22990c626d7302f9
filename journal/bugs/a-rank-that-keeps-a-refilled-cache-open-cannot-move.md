# A rank cannot move while it has a temporary file open that it renamed onto a former neighbour's equal one

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a refilled cache that a mover keeps open"
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (parted neighbours each fill one cache in `$TMPDIR`, and one keeps it open)
- Promise: a running job grows and shrinks with no change to its code
- Shows: the move is refused, since the target cannot read the file, and the job runs on. By reading, a rollback onto another node fails alike.
- Cause: no image holds [a replica](parted-neighbours-that-fill-one-cache-with-equal-bytes-stop-the-job.md). Before there were replicas, the rename stopped the job.
- Found by: a fixer (a model), who tried its own change

## A fix that was undone

An open replica travels as its content, like a file that has lost its name. The descriptor could never have seen the writer's later changes anyway.

To put it under its name on the target, the ledger would have to name its writer, or the rank would count as a second one.

- Cost: each image holds the file while it is open.

It gave [a wrong answer](an-open-replica-becomes-a-private-file-when-its-rank-comes-home.md), which is worse than this refusal.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
