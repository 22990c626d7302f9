# A rank that is killed inside `MPI_Finalize` counts as a success if it runs behind `| tee`

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-rank-that-is-killed-in-finalize-behind-a-wrapper-counts-as-a-success`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: `run` exits with a rank's or abort's code (1 for abort 0), 128 + signal, 143 if cancelled, 127 if unstartable. It exits 1 for a skipped `MPI_Finalize`, unprotected lost node, failed write or output, or unserved path.
- Shows: Rank 1 gets SIGKILL while it waits in `MPI_Finalize` for rank 0. The job gives 0, with only `result.0`. Killed just before that call, it fails the job.
- The tester's cause: agent/src/job/processes/wrapped.rs:45 and membership/src/participant.rs:344 take `Stage::Finalizing`, which the rank says as it enters the call, for finished. The wrapper's 0 then stands.
- The tester's remedy: Have the rank tell its agent when `MPI_Finalize` returns, and count any earlier end as a death.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A rank cannot return from `MPI_Finalize` before its agent has dismissed it, so one that ends earlier is dead. The tester's remedy was not taken: a last message is lost in an agent's restart, and a right job would fail. See [Closing a job](../closing-a-job.md).
