# A cut of a few seconds fails a spawn into a cloud in which the job has no rank just then, and ends the job

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-short-cut-fails-a-spawn-into-a-cloud-that-holds-no-rank`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault
- Promise: C1, X3 (the old manual's `epochs.md`, Faults: "A request meets a cut or a silent node: it waits, and is then refused. A spawn waits for as long as it takes")
- Shows: a job at home spawns one helper after another into east. Between two of them east is cut off for 7 s. Expected the spawn to wait, as it does if any rank is in east. Got "MPI_Comm_spawn: Spawn failed: domain east is cut off" at once, and the job's end. So whether a farm outlives a cut depends on whether a worker was running when it began.
- Repeats: 3 of 3; the control (the job has a rank in east) is right 2 of 2.
- The tester's cause: crates/control/membership/src/coordinator/spawn.rs, `hopeless` in `begin_spawn` (read). It is deliberate, probably for a cloud that is switched off, but the documents promise the opposite.
- The tester's idea for a fix: wait, at least for `SPAWN_DEADLINE`, or without limit for a domain that has answered during the job's life.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.

## The fix

- Cause: as the tester read.
- Fix: the spawn waits until the cloud has been silent for 120 s. The time counts from the cloud's last answer, or from the leader's start, and not from the request. So a cloud that has long been off fails each spawn at once.
- Not taken: waiting without limit for a cloud that has ever answered. One that is switched off would hang the job.
- Cost: a spawn into a cloud that has just been switched off fails up to 120 s later. A longer cut still fails it.
- Tests: also the scenarios in `spawns::` of the membership crate.
