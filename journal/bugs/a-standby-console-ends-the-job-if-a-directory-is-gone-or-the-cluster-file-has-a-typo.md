# A detached job ends at its console's handover if a `--files` directory is gone, or the cluster file has a typo

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-standby-console-ends-the-job-if-a-directory-is-gone-or-the-cluster-file-has-a-typo`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: plain use (the user removes staged input that the job has read, and a node is drained), or an ordinary fault (the console's node is lost while `[nodes.east]` has a mistake, `TYPO=1`)
- Promise: O7, O11, U9 (the old manual's `detached.md`: if no node mounts its files the job "goes on"; a standby takes over at a drain "unless that would end the job")
- Shows: the job has one rank, at home, and needs neither the directory nor that table. `drain` prints "free to switch off" and exits with 0. Each standby takes over and exits at once, and 30 s later the job fails with "its `run` command stopped answering". Expected the job to go on. Not `draining-a-detached-jobs-console-ends-the-job`: no rollback is involved.
- Repeats: 3 of 3 runs each way; the controls are right in 2 of 2.
- The tester's cause: a standby does `run`'s start-up checks only after it has claimed the job: `programs::directory` for each `--files` and `Fleets::load` (crates/tools/cli/src/run/mod.rs:151-168), and any error ends it. The old console has exited by then (run/daemon.rs:218) (read). `--history`'s directory is opened in the same place. A deleted program did no harm (tried).
- The tester's idea for a fix: resolve all that once and hand it on in the `Duty`, or have a successor go on without what is missing. At a drain, let the old console go only when the new one serves.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: a standby repeated `run`'s checks after it had claimed the job.
- Fix: the first console works out the directories and secrets once, and hands them on with the standby's duty, in memory. A successor leaves out a directory that has gone, and goes on if it cannot reopen the history.
