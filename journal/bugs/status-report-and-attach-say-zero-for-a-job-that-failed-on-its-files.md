# `status`, `report` and `attach` say 0 for a job that failed on its files

- Status: fixed
- Test: `tests/bugs/operations/jobs/status-report-and-attach-say-zero-for-a-job-that-failed-on-its-files`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: plain use (a cloud rank uses a path that is not served). By the code, a write that fails late at home goes the same way if the job ends before it is cancelled
- Promise: O1, O6, F11, F15 (the old manual's `detached.md`: for a job that was not detached, `attach` "gives the status"; the old manual's `epochs.md`: `status JOB` shows "the cause of its end")
- Shows: a cloud rank's result is never written. `run` prints "the job fails" and exits with 1. Expected the same from every command. Got: `attach` exits with 0, `status` shows "ended (0)" with no cause, and `report` says "ended with status 0". Whoever asks the cluster, as a workflow does for a job under Slurm, takes it for a success.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: the verdict is only in the console's transcript. crates/tools/cli/src/run/mod.rs:176 enters `FilesFailed`, and run/supervise.rs:68 adds it to `run`'s own status after the job has closed. The log never hears of it (read). A detached job's `status` and `report` use the same log, and `attach` falls back to it whenever it cannot read the transcript's end (run/detach.rs:163).
- The tester's idea for a fix: log the failure and its cause in the job before it may close, and have every command take the status from there. The same goes for a console that cannot write the job's output.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: only the console's transcript had the failure.
- Fix: the console logs it (`Event::Fail`), and holds the failing file call until the log has it, so the job cannot close first. A console that cannot write the output ends the job with that cause, and confirms no dropped output before that is logged.
- Not taken: making every job's end wait for the console's word, which costs all jobs a step for the sake of those that fail.
- Limit: the call is held for at most 20 s. If the registrars have no leader for longer, the failure races with the job's end. `run`'s own status is right in any case.
