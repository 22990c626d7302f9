# An upgrade drops the snapshot of a job that still runs, which the manual says is shelved

- Status: fixed
- Test: `tests/bugs/sites/upgrades/an-upgrade-drops-the-snapshot-of-a-job-that-still-runs`
- Rank: 1 (model-labelled)
- Group: upgrade
- Found by: a tester (a model)
- Promise: The old manual's `deployment.md`: "no job runs through an upgrade. One that has a snapshot is shelved, and can be resumed afterwards".
- Shows: A job of 953f10fe has a safe snapshot. The daemons are stopped, which leaves its ranks running, and the new release's start within the keepers' two minutes. The job ends at once with 137, "rank 0 was killed by signal 9". Every node deletes its images, and `resume` says "the job was not kept". Attached and detached jobs are alike. It needs 953f10fe in `$OLD`.
- Cause: A new agent takes over the old keepers, since their socket has no version, and they do not understand it. The tester saw one exit with "Serde Deserialization Error" at `ToKeeper::Cut` or `Resume`. The older messages' numbers have shifted too, so that today's `Taken` is the old `Kill` (read). The death is logged as the rank's own `SIGKILL`, and `Job::put_snapshots_away` shelves nothing of a job that `began_before_format_8`.
- Fix: The agent reports a `SIGKILL` in a job that began before format 8 as `Exit::Vanished`, as it does after a reboot, and the job is shelved. Such a job has ranks under a new agent only in an upgrade: a resumed job is a new one, of format 8. The script failed before and passes now. A detached job was not tried with the fix.
- Not chosen: Shelving in `put_snapshots_away` would change what an old log's events mean. A version in the socket's name would leave the old ranks running beside the resumed job.
- Still so, and the manual says it: the old `run`, or the old detached console, is still there afterwards and holds the handover's lock, so `resume` is refused until someone kills it.
- Repeats: 3 of 3 at ed0d58b5. The control, whose nodes are rebooted in the upgrade, is right.
