# A Slurm job that 953f10fe suspended and queued again starts from step 0 after the upgrade, over its own output

- Status: fixed
- Test: `tests/bugs/sites/upgrades/an-upgrade-starts-a-suspended-slurm-job-from-nothing`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "Jobs that 953f10fe has kept can be resumed" and "Replace your copies of the script". The old manual's `deployment.md`: "A job that has begun never starts anew".
- Shows: The job's script calls the site's `slurm.sbatch`, which is replaced while the job waits in the queue. The next allocation runs the model anew, its history is truncated, and Slurm says COMPLETED. Needs Slurm, and 953f10fe in `$OLD`.
- Cause: The old script left the link `.causeway-job-*/slurm-ID`. `causeway batch` looks only for its own record, and with none takes the call for new (read).
- Repeats: 2 of 2 at 85f2a334; the control, which keeps the old script, is right.
- Fix: a call that finds the old script's link cancels the Slurm job, and names the directory to resume. The link does not say which of a script's calls it belongs to, so none takes it.
