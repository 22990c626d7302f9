# A rank cannot move while it has a temporary file open that it renamed onto a former neighbour's equal one

- Status: open
- Test: `tests/bugs/moves/a-rank-that-keeps-a-refilled-cache-open-cannot-move`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (parted neighbours each fill one cache in `$TMPDIR`, and one keeps it open)
- Promise: a running job grows and shrinks with no change to its code
- Shows: the move is refused, since the target cannot read the file, and the job runs on. By reading, a rollback onto another node fails alike.
- Cause: no image holds [a replica](parted-neighbours-that-fill-one-cache-with-equal-bytes-stop-the-job.md). Before there were replicas, the rename stopped the job.
- Found by: a fixer (a model), who tried its own change

## Why it is open

An open replica should follow its rank, and be a replica on the target too. The ledger would have to name its writer, or the rank would count as a second one. That was not tried.
