# After a rollback from past `MPI_Finalize`, a job heeds no notices

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/after-a-rollback-from-past-finalize-a-job-heeds-no-notices`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: `drain --self` needs no cluster file, lasts until reboot or `undrain`, and exits 4 after 120 s. `watch-spot` polls each second, drains at each listed notice, and undrains after an Azure freeze; notices within 1.5 s make one resize.
- Shows: A node is lost while the ranks work after `MPI_Finalize`. The job rolls back and runs again. It then ignores a notice, in silence.
- The tester's cause: resize/src/drain.rs:53,84: `heed_warnings` returns for good once the job is not `Running`, but membership/src/protection.rs:463 makes it run again (read).
- The tester's remedy: End the console's tasks only when the job is closed.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1

## The fix

The tester's cause held. The console heeds notices until its job is doomed or closed. See [Closing a job](../closing-a-job.md).
