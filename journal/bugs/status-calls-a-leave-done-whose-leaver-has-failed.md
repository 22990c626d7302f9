# `status JOB` calls a leave done whose leaver has failed

- Status: fixed
- Test: `tests/bugs/operations/jobs/status-calls-a-leave-done-whose-leaver-has-failed`
- Rank: 3 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leave whose leaver fails is `incomplete` (the old manual's `placement.md`), and `status` tells what became of a request.
- Shows: `leave` exits with 1 and says `incomplete`. `status JOB` says that the same request is done, and so does `last_resize.outcome` in its JSON. The next line does name the leaver's death, as "the cause of its end", though the job runs on.
- Cause: Only `status --request` calls `failed_leavers`. `JobStatus::new`, in `crates/tools/cli/src/inspect/status.rs`, takes the verdict as it is.
- Fix: both forms of `status` get a request's outcome from `Fate::find`. If the registrars no longer know whose leaver failed, `status JOB` shows no last resize.
- What is left: the leaver's death is still called "the cause of its end".
