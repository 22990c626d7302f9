# A requeue in an allocation's first seconds starts a suspended job from nothing

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-before-resume-has-begun-starts-the-job-from-nothing`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: the next allocation begins the program again, which truncates its `history`. Slurm says COMPLETED. The whole kept directory lies unused
- The tester's cause: packaging/slurm.sbatch:110 removes its only pointer before `resume` has begun
- The tester's remedy: keep the pointer until the job has ended, and never use `run` when `SLURM_RESTART_COUNT` shows an earlier allocation that had begun
- Repeats at 953f10fe: 4 of 4; control right 2 of 2
- Cause: the script removed its only note of the job before `resume` had begun
- Fix: [`causeway batch`](../outlasting-allocations.md) keeps a record that outlasts every allocation
