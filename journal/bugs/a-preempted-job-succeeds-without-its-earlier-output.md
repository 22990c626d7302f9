# With Slurm's default `--open-mode`, a preempted job is resumed and succeeds, and all that it printed before is gone

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-preempted-job-succeeds-without-its-earlier-output`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: packaging/slurm.sbatch, whose first example has no `--open-mode`: "However Slurm queues a job again, it goes on from its last snapshot". CHANGELOG.md: `resume` "tears, loses and repeats no line".
- Shows: Slurm empties the output file when it runs the script again. The job goes on from step 60, and Slurm says COMPLETED. Nothing says that lines are missing. Under 953f10fe the job began again, so its output was whole, and the changelog names no step for this.
- Cause: `causeway batch` resumes whatever the mode is, and never asks Slurm to append. `resume` takes the emptied file for another, where "output begins at the snapshot" (read).
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.
- Fix: `slurm.sbatch` asks Slurm to append. Under another script, a job whose output file has become shorter is refused, and stays kept.
