# One preemption restarts a long job from nothing, over its output

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-preempted-job-starts-from-nothing-and-overwrites-all-its-allocations`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first. A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: with the manual's `--requeue`, a job with `--snapshots 2` is preempted in its second allocation. Its snapshot is deleted, and the third begins at step 1 and truncates `history`. COMPLETED
- The tester's cause: Slurm's SIGTERM counts as a rank's failure, and packaging/slurm.sbatch:107 takes a missing link for a first start
- The tester's remedy: keep a job that Slurm ends, and resume it in any later allocation; otherwise refuse to begin again
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: Slurm's SIGTERM counted as the user's word, and a missing link as a first start
- Fix: a job that dies of it in an allocation is shelved, and [`causeway batch`](../outlasting-allocations.md) resumes it by its record
