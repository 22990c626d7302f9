# One passing refusal of `suspend` leaves a Slurm job to die at its time limit

- Status: fixed
- Test: `tests/bugs/sites/slurm/one-refused-suspension-loses-a-slurm-job-at-its-time-limit`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: a rank has a socket for a moment when the warning comes. With 600 s left, nothing tries again, so the work of all allocations goes at the limit (read)
- The tester's cause: packaging/slurm.sbatch:112 calls `suspend` once, even after "try again". A rollback or a slow link refuses it too
- The tester's remedy: repeat `suspend` until it succeeds or the job ends
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the script tried `suspend` once
- Fix: [`causeway batch`](../outlasting-allocations.md) tries until the job has ended
