# An upgrade drops the snapshot of a job that still runs, which the manual says is shelved

- Status: open
- Test: `tests/bugs/kept/an-upgrade-drops-the-snapshot-of-a-job-that-still-runs`
- Rank: 1 (model-labelled)
- Group: upgrade
- Found by: a tester (a model)
- Promise: docs/deployment.md: "no job runs through an upgrade. One that has a snapshot is shelved, and can be resumed afterwards".
- Shows: A job of 953f10fe has a safe snapshot. The daemons are stopped, which leaves its ranks running, and the new release's start within the keepers' two minutes. The job ends at once with 137, "rank 0 was killed by signal 9". Every node deletes its images, and `resume` says "the job was not kept". Attached and detached jobs are alike. It needs 953f10fe in `$OLD`.
- Cause: A new agent takes over the old keepers, since their socket has no version. It sends `ToKeeper::Cut` or `Resume`, which an old keeper cannot decode, so that exits with "Serde Deserialization Error", and its rank dies. The death is logged as the rank's own `SIGKILL`, and `Job::put_snapshots_away` shelves nothing of a job that `began_before_format_8` (read).
- Also: the old `run`, or the old detached console, is still there afterwards and holds the handover's lock, so `resume` is refused until someone kills it.
- Repeats: 3 of 3 at ed0d58b5. The control, whose nodes are rebooted in the upgrade, is right.
