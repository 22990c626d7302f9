# A shutdown of all nodes undoes the checkpoint of a job that ended cleanly

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-of-all-nodes-undoes-the-checkpoint-of-a-job-that-ended-cleanly`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault: all of a job's nodes shut down. At a SIGTERM its ranks agree to stop, save, call `MPI_Finalize` and exit with 0
- Promise: the one of a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint
- Shows: the job rolls back onto a node that is shutting down, and fails. Both checkpoints are gone from its directory. They lie in `.causeway-job-*/undone-1`, which a note names.
- Repeats: 2 of 2 with a home and a cloud node. Also 1 of 1 with two home nodes that go off 7 and 14 s after the signal. The control passes.
- The tester's cause: `may_be_cut_short` holds back the exit of any rank whose keeper has had a SIGTERM, even before `MPI_Finalize`. The cloud's agent then ends by itself, which brings the rollback.
- The tester's idea for a fix: doubt only a rank whose signal came once it was in `MPI_Finalize` or past it. One that called it after the signal has chosen to end.
- Regression: yes, from 42c35d5c. c8f6a766 and 3256a696 keep both checkpoints.
- Found by: a review tester (a model)

## The fix

A rank is doubted only if the job had finished when its agent heard of the signal. The rank's own stage was not used: it can reach the agent ahead of the keeper's word, while the job's finish takes a decision of the leader.
A rank that is signalled after `MPI_Finalize`, saves and exits with 0 is still doubted, since nothing tells it from one that was cut short.
