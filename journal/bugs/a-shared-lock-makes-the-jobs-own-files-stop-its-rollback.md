# A rank's shared lock makes the job's own rotated restart file stop its rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-shared-lock-makes-the-jobs-own-files-stop-its-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A fixed-size job that loses a node rolls back. What would stop a rollback is announced within seconds.
- Shows: A rank has a shared `flock` on an empty file, and renamed its restart file before the last snapshot. At a lost node the job ends with 75: "another process has changed restart.old". None has run.
- Cause: `Bridge::check` in crates/state/undo/src/locks/bridge.rs takes any later time of change for the work of another process. The journal moves that time itself, when it drops its link to the file once the snapshot is safe (read).
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.

## The fix

Before the journal drops a link, it notes the file's number in each interval that it still has. Those files are judged by their time of modification. That covers the copies of an earlier rollback too.
