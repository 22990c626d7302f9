# `status`, `report` and `attach` say 0 for a job that failed on its files

- Status: open
- Test: `tests/bugs/operations/status-report-and-attach-say-zero-for-a-job-that-failed-on-its-files`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: plain use (a cloud rank uses a path that is not served). By the code, a write that fails late at home goes the same way if the job ends before it is cancelled
- Promise: O1, O6, F11, F15 (docs/detached.md: for a job that was not detached, `attach` "gives the status"; docs/epochs.md: `status JOB` shows "the cause of its end")
- Shows: a cloud rank's result is never written. `run` prints "the job fails" and exits with 1. Expected the same from every command. Got: `attach` exits with 0, `status` shows "ended (0)" with no cause, and `report` says "ended with status 0". Whoever asks the cluster, as a workflow does for a job under Slurm, takes it for a success.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: the verdict is only in the console's transcript. crates/tools/cli/src/run/mod.rs:176 enters `FilesFailed`, and run/supervise.rs:68 adds it to `run`'s own status after the job has closed. The log never hears of it (read). A detached job's `status` and `report` use the same log, and `attach` falls back to it whenever it cannot read the transcript's end (run/detach.rs:163).
- The tester's idea for a fix: log the failure and its cause in the job before it may close, and have every command take the status from there. The same goes for a console that cannot write the job's output.
- Found by: the operator's-tools tester (a model)
