# A Slurm job with `--files` is suspended and never queued again

- Status: fixed
- Test: `tests/bugs/sites/slurm/slurm-does-not-requeue-a-suspended-job-that-has-files`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: Slurm has the job as FAILED at its first time limit. It can be resumed by hand
- The tester's cause: the kept directory is in the served directory that sorts first (crates/daemons/console/src/kept/directory.rs:77). packaging/slurm.sbatch:99 leaves its link there, and line 102 looks only in the working directory. `--wdir` does the same (read)
- The tester's remedy: let the script choose the place, with `suspend --to`
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the script looked for its link only in its own directory
- Fix: [`causeway batch`](../outlasting-allocations.md) asks the log whether and where its job is kept
