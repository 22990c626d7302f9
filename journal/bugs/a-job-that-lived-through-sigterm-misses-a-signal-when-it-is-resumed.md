# A Slurm job that has handled `SIGTERM` and is then suspended silently misses its next signals

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-job-that-lived-through-sigterm-misses-a-signal-when-it-is-resumed`
- Rank: 3 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: The old manual's `deployment.md`: each rank gets each of Slurm's signals at least once.
- Shows: A model checkpoints at `SIGTERM` and goes on. It is suspended and resumed, and never gets the `SIGUSR1` that follows. In another trial such a job was suspended at its time limit's warning, and not queued again.
- Cause: `leave_batch` cuts the job's signals at the first `SIGTERM`, though the snapshot has counted that and the later ones as passed. As many new ones are passed over. `is_terminated` in batch/attend.rs bars the requeue (read).
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe.
- Fix: those signals become void, so all keep their places. A first try passed them on as signal 0, at which agents panicked. A job that has had `SIGTERM` is still not queued again, since Slurm sends the same for `scancel`.
