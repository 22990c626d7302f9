# While a finalised spawned process still runs, a move to a cloud is "done" with no snapshot and no warning, and one lost node ends the job

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-move-is-done-with-no-snapshot-while-a-spawned-helper-lingers`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault
- Promise: R2 (a snapshot before ranks first leave home and after every resize), R3, R5 (`run` says if there is none), and so R1
- Shows: a fixed-size job with default snapshots spawns a helper, which disconnects, finalises and then works on for 30 s. `causeway move job 0:east` prints `done` and exits with 0. No snapshot is taken, and neither `move` nor `run` says so. east-0 is killed 8 s later. Expected: a rollback, or a move that waits, is refused or warns. Got: "rank 0 was lost with its node", status 1, and all of the job's work is gone.
- Repeats: 3 of 3; the control (the helper exits at once) rolls back and ends with 0, 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/decide.rs:133-134 (read). If `freeze` cannot begin a snapshot at that instant, `freeze.map_or(step, ...)` lets the resize prepare and settle without one, as if it had been tried. `can_freeze` is false while any leaver lives (protection.rs:236). Nothing failed, so no trouble is recorded and `run` has nothing to say. The old manual's `recovery.md` says that a snapshot waits for such ranks, and that the resize waits for the snapshot.
- The tester's idea for a fix: hold the step until a snapshot has really been tried, or record why none can begin, so that `move` and `run` report it. By the code the same happens whenever `freeze` is not ready (coordinator/snapshots.rs:224): a rank that has not called `MPI_Init`, and a `shrink`, which then strikes the last snapshot's holders with no new one.
- Found by: the history tester (a model)

## The fix

- Cause: `after_snapshot` took "no snapshot can begin now" for "one was tried".
- Fix: the resize's step waits for up to 5 s, or a third of its deadline, for one to become possible. Then `Protect::Forgo` logs why there is none, `run` and `status` say so, and the snapshot is taken when it can be.
- Not taken: holding the resize to its deadline and refusing it. A helper that works on for an hour would keep a cloud from being released, and a drained node from being emptied.
