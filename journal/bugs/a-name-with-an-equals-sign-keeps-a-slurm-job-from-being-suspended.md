# A Slurm job with `--name=model` is not suspended, and learns that only at its time limit

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-name-with-an-equals-sign-keeps-a-slurm-job-from-being-suspended`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: the job starts under that name. At `ALRM` the log says that the arguments "do not begin with --name NAME", and it runs on into its limit.
- The tester's cause: packaging/slurm.sbatch:106 knows only the two-word form, and line 98 checks the name at the signal.
- The tester's remedy: have `run` tell the script its job's id, so that no argument is parsed twice.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the script parsed `run`'s arguments by itself
- Fix: [`causeway batch`](../outlasting-allocations.md) knows its job by its console's id, and needs no name
