# A job with no snapshot fails though its ranks ended cleanly in a shutdown

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-job-with-no-snapshot-fails-though-its-ranks-ended-cleanly-in-a-shutdown`
- Rank: 2 (model-labelled)
- Kind: a false failure
- Takes: an elastic job, or `--snapshots off`. A cloud node shuts down, so all ranks save, call `MPI_Finalize` and exit with 0. Rank 0 works on after `MPI_Finalize`
- Promise: the loss of a node that has finished does not fail a job (the old manual's `epochs.md`, How a job ends). fba5b5d3 narrowed that sentence to leave this case out
- Shows: status 1, "rank 1 (m1) on east-0 was lost with its node", though it had exited with 0 and its result is home. With `--snapshots off` the job ends with 1 as well.
- Repeats: 2 of 2, once with each option. The control passes.
- The tester's cause: `is_dispensable` withholds `Finished` for good if the keeper ever had a SIGTERM, even one that the rank answered by calling `MPI_Finalize`.
- The tester's idea for a fix: that of rollback/a-shutdown-of-all-nodes-undoes-the-checkpoint-of-a-job-that-ended-cleanly.
- Regression: yes, from 42c35d5c. c8f6a766 gives 0. 3256a696 gives 1 too, so it is not one against the last landed code.
- Found by: a review tester (a model)

## The fix

As for [its sibling](a-shutdown-of-all-nodes-undoes-the-checkpoint-of-a-job-that-ended-cleanly.md).

## How it ended

[The rule on endings](../endings.md) has reversed this: the job keeps its results, and exits with 143. The script checks that.
