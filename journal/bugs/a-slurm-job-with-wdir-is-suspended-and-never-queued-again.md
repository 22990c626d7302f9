# A Slurm job that works outside the directory of its submission is suspended and never queued again

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-slurm-job-with-wdir-is-suspended-and-never-queued-again`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: with `--wdir run` the job is kept, and Slurm's job ends as FAILED. Nothing says why it was not requeued.
- The tester's cause: packaging/slurm.sbatch:99 puts the link beside the kept directory, and line 102 seeks it only in the script's own directory. `slurm.sbatch resume DIR` from elsewhere does the same (read).
- The tester's remedy: record the kept directory in one place that the script knows, and requeue on `run`'s status.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the script looked for its link only in its own directory
- Fix: [`causeway batch`](../outlasting-allocations.md) asks the log whether and where its job is kept
