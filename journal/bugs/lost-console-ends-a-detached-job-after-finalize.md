# Losing a detached job's console after MPI_Finalize ends the job, though a snapshot is safe

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/lost-console-ends-a-detached-job-after-finalize`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: O7, R1; the old manual's `detached.md`: if some node mounts its files, the job "rolls back"
- Shows: a detached job has a rank in a cloud. Rank 0 writes its result after `MPI_Finalize`, and the console's node, which runs no rank, is lost meanwhile. Expected: a standby takes over and the job rolls back, as it does if a rank's node is lost at that point (tried). Got: "the console that served its files stopped answering, while its ranks were finishing", status 1 and no result, at the very end of the run.
- Repeats: 3 of 3 runs; the control (the same work before `MPI_Finalize`) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/consoles.rs:53 gives up unless the job's life is `Running`, although `roll_back` in protection.rs handles a finishing job ("A rank may have had work left after MPI_Finalize") (read).
- The tester's idea for a fix: plan a rollback there too while the job still has its snapshots, or go on without one if no rank that uses a mount is left. `shrink --abandon` (protecting.rs `for_outcome`) is refused in the same state.
- Found by: the rollback tester (a model)

## The fix

- Cause: the leader refused this rollback, and `shrink --abandon`, unless the job was running.
- Fix: both are planned for any job that is not being killed.
