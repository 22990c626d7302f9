# A parent's death just after its spawn is committed aborts the whole elastic job

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-parents-death-just-after-a-spawn-aborts-an-elastic-job`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case
- Promise: E11, O1 (the old manual's `elastic.md`: an elastic job goes on when a rank dies)
- Shows: rank 1 spawns a child, and is killed after the commit and before the two have met. Every process sets `MPI_ERRORS_RETURN` as early as it can. Expected rank 0 to go on. Got "MPI_Init: Process failed" from the child, and the job aborted with 101. The script holds the moment open with `SIGSTOP`; by itself it lasts about a round trip.
- Repeats: 3 of 3; the control (the parent is killed after they have met) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/lifecycle.rs:39 and dynamic/mod.rs, `meet_parents` (read). The child's `MPI_Init` waits for its parent's letter. Its error has only the fatal handler, which ends every world.
- The tester's idea for a fix: in an elastic job let such children end quietly, or give them a parent communicator that has lost a member. A sibling's death at that moment fails `link` in the same way.
- Found by: the elastic tester (a model)

## The fix

A child that cannot meet its parents, because a member was lost, says so, finalises and exits with 0 inside `MPI_Init`. A broken parent communicator was not an option: the child does not know its members.
