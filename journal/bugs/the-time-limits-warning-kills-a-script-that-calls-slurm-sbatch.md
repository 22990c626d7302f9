# The time limit's warning kills a script that calls `slurm.sbatch`

- Status: open
- Test: `tests/bugs/sites/slurm/the-time-limits-warning-kills-a-script-that-calls-slurm-sbatch`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: With `--signal B:ALRM@600 --requeue`, a job is suspended before each time limit and queued again. A script may call `slurm.sbatch`, also several times (the old manual's `deployment.md`).
- Shows: A script calls `slurm.sbatch`, and has another line after it. At the warning Slurm calls the job `FAILED`, and does not queue it again. The ranks die of `SIGTERM`. The job is kept, at its last periodic snapshot.
- Cause: Slurm sends `B:ALRM` to the script's shell alone, which dies of it. The other tests use `exec`, or a call in the background with `trap 'kill -ALRM $call; wait $call; exit' ALRM`. The manual names neither.
- Fix: None yet. Either the manual gives those two forms, and this script takes one, or the warning is sent to the steps, whose `batch-node` passes it on.

## Why it is still open

The manual now gives both forms, but a script without either still dies. No process can make its parent catch a signal. Once the shell has died, `batch` cannot tell that from any other end of the script, so it must not queue the job again.
A warning without `B:` goes to the steps, which have the ranks in them. That was not tried.
