# `slurm.sbatch` deletes the images of a job that `status` calls kept

- Status: fixed
- Test: `tests/bugs/sites/slurm/slurm-sbatch-deletes-the-shelves-of-a-kept-job`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A lost `run` shelves the job; one that returns resumes it, unless its input is an open pipe. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: `run` is killed. `status` says `causeway resume j`. On the same nodes that fails: "it has kept none of the job's images"
- The tester's cause: packaging/slurm.sbatch:51 removes each agent's state as the script ends, and line 41 gives the next agent another directory
- The tester's remedy: gather a job into a directory before its agents end, and keep shelves at a lasting path
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the script removed each agent's state, whatever was in it
- Fix: [`causeway batch`](../outlasting-allocations.md) gathers the images before its agents end. State that may hold any stays, for the node's next agent
