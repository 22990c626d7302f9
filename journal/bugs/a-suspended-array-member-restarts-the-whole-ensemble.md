# Suspending a Slurm array's last member restarts the others from step 0, over their output

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-suspended-array-member-restarts-the-whole-ensemble`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: member 2 of 3 gets `ALRM`. Running member 1 is killed, and it and finished member 0 start cold. The finished history of 41 steps is cut to 1. Only member 2 was due to be queued.
- The tester's cause: packaging/slurm.sbatch:130 requeues `$SLURM_JOB_ID`, which for the last member names the whole array.
- The tester's remedy: name `${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID`; never start cold when `SLURM_RESTART_COUNT` is set, unless asked.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the last member's `SLURM_JOB_ID` names the whole array
- Fix: [`causeway batch`](../outlasting-allocations.md) names a member as `ARRAY_TASK`
