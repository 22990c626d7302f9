# An elastic job succeeds though it lost its last working rank, when all others were in `MPI_Finalize`

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-elastic-job-succeeds-though-it-lost-a-rank-when-all-others-were-in-finalize`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: After a death, calls involving the dead fail, and the barrier gives all survivors the same world.
- Shows: Rank 0's node is lost as it writes the result. The others' `MPI_Finalize` succeeds, and `run` says "the job goes on without it". Status 0, with half a result.
- The tester's cause: membership/src/event.rs:467 counts any seat as a survivor, even one that can no longer learn of the death.
- The tester's remedy: Forgive a death only if a rank of its world has not yet entered `MPI_Finalize`.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. Nodes report whether a rank went on in the failure epoch. If none did, the leader fails the job before it ends it. See [Closing a job](../closing-a-job.md).
