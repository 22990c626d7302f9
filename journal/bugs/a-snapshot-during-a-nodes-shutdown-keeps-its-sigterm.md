# A snapshot during a node's shutdown keeps its SIGTERM

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-snapshot-during-a-nodes-shutdown-keeps-its-sigterm`
- Rank: 2 (model-labelled)
- Kind: the job stops early with status 0, after a rollback that was to mend the loss
- Takes: an ordinary fault, and a program whose `SIGTERM` handler sets a flag that it reads at its next checkpoint. A snapshot falls between the signal and the node's end; the default period can be 15 s.
- Promise: R1; the old manual's `recovery.md`, "A node shuts down: as a dead one ... also if the rank handles the signal".
- Shows: the job rolls back, and the restored rank still has its flag set. The job ends after 1 day of 10. With no snapshot in that gap it runs all 10.
- Repeats: 2 of 2. The control passed 1 of 1.
- The tester's cause: `Shutdown::is_suspected` (agent/src/job/shutdown.rs) only holds a failure back. It does not keep the rank out of a snapshot, which replaces the last one from before the signal.
- The tester's idea for a fix: for `SHUTDOWN_TIME_MAX` after a stray `SIGTERM`, call the rank unsettled, and spoil a snapshot that is not frozen yet.
- Regression: no, the last landed code fails too.
- Found by: the core tester (a model)

## Fix

For two minutes after a rank's keeper has had a `SIGTERM` that was not sent through the job, the rank is not copied, and the last snapshot stays. The tester's 20 s would not do: systemd waits 90 s for a process that runs on.

The tester's script signalled the rank alone. No shutdown does that, and it cannot be told from a user's `kill`, whose effect must last. The script now signals the keeper too.
