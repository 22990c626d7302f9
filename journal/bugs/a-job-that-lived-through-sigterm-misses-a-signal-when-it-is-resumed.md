# A Slurm job that has handled `SIGTERM` and is then suspended silently misses its next signals

- Status: open
- Test: `tests/bugs/accounts/a-job-that-lived-through-sigterm-misses-a-signal-when-it-is-resumed`
- Rank: 3 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: docs/deployment.md: each rank gets each of Slurm's signals at least once.
- Shows: A model checkpoints at `SIGTERM` and goes on. It is suspended and resumed, and never gets the `SIGUSR1` that follows. In another trial such a job was suspended at its time limit's warning, and not queued again.
- Cause: `leave_batch` cuts the job's signals at the first `SIGTERM`, though the snapshot has counted that and the later ones as passed. As many new ones are passed over. `is_terminated` in batch/attend.rs bars the requeue (read).
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe.
- Tried: `leave_batch` turned those signals into signal 0, so that all kept their places. The script was right, but agents panicked on a due 0 after a preemption, so it was undone. `signals_for` would have to leave them out.
