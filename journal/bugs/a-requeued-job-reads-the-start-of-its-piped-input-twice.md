# A job that `slurm.sbatch` requeues reads the start of its piped input twice, and succeeds

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeued-job-reads-the-start-of-its-piped-input-twice`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first. A moved job ends with the bits of an undisturbed run.
- Shows: input from `zcat`. After one suspension the model has read 1,023,696 records of 1,000,000, and is COMPLETED. A note says only that its input "will go on with that of `resume`".
- The tester's cause: the job script runs again, so packaging/slurm.sbatch:124 gives `resume` the pipe from its first byte.
- The tester's remedy: store all input before the job starts, as `--detach` does; or have `resume` refuse unfinished input unless told how it continues.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: `resume` took a pipe that began again for the rest of the input
- Fix: under [`causeway batch`](../outlasting-allocations.md) it reads past what the job has had, and refuses input that differs from what was saved
