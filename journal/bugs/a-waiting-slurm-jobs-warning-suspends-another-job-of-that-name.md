# A Slurm job's warning suspends another job of the same name

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-waiting-slurm-jobs-warning-suspends-another-job-of-that-name`
- Rank: 3 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: a short job waits for its `--name`, and gets its warning meanwhile. The job that has the name, in another directory and allocation, is suspended and ends as FAILED
- The tester's cause: packaging/slurm.sbatch:98 suspends by name, which is the whole cluster's
- The tester's remedy: suspend by the id of the job that this script's `run` has made
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the script suspended by name
- Fix: [`causeway batch`](../outlasting-allocations.md) suspends the job that its own console has made
