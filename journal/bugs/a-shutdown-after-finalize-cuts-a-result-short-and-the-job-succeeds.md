# A shutdown after `MPI_Finalize` cuts a result short, and the job succeeds

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-after-finalize-cuts-a-result-short-and-the-job-succeeds`
- Rank: 2 (model-labelled)
- Kind: lost data and a false success
- Takes: an ordinary fault, work after `MPI_Finalize`, and a program or wrapper that exits with 0 after a `SIGTERM`
- Promise: R1. The old manual's `recovery.md`, A rollback: after a stray `SIGTERM` the job waits to see whether the node follows, "also if the rank handles the signal and then exits"
- Shows: a cloud node shuts down while the ranks write their results. Its rank gets `SIGTERM` and exits with 0, and the node goes off. The job has a safe snapshot, but `run` prints nothing and exits with 0. `part.1` lacks its second half.
- Repeats: 3 of 3, and once with Python, a handler that calls `sys.exit()`, and `SIGTERM` for the whole node: 11 of 200 lines, against 200 on 3256a696. The control, with no handler, rolls back and passes.
- The tester's cause: since 128b2be6, `review_end` (participant.rs) calls a node finished once its ranks have exited with 0, though the agent knows of their stray `SIGTERM` (`Shutdown::signalled_at`). `LostFinished` then takes the place of the rollback.
- Regression: yes. 3256a696 rolls back and ends with whole files, 2 of 2.
- Found by: the core tester (a model)

## The cause and the fix

The tester's cause is right. An exit with 0 that follows a stray `SIGTERM` in a finished job is now in doubt (`Shutdown::may_be_cut_short`).
Its node is never called finished. If the job has a safe snapshot, the exit is also held back for 20 s, so that the job is still open when the node goes.
A signal that reaches only the keeper of a rank that has already exited changes nothing.

A job with no snapshot does not wait, since it could only fail. If it closes before the node is lost, it has its ranks' status, as at home.

Cost: if the node stays, such a job ends 20 s later.

## How it ended

By [the rule on endings](../endings.md), the job now rolls back only if the node goes within 3 s of the signal. Otherwise it exits with 143 and names the rank. The script checks both.
