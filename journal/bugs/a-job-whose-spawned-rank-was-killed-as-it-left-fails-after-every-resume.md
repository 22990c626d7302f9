# A job whose spawned rank was killed as it left fails after every `resume`

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-job-whose-spawned-rank-was-killed-as-it-left-fails-after-every-resume`
- Rank: 2 (model-labelled)
- Group: ending
- Found by: the simulator, once it resumed kept jobs, in one seed of 20,000
- Promise: a kept job can be run on.
- Shows: a spawned rank is killed after `MPI_Finalize`. The job runs to its end, fails and is kept. Each `resume` fails in the same way.
- Cause: (proved) nobody needed that rank any more, so the job went on, and its later snapshots replaced the last one from before the death.
- Fix: such a death ends a job that has a safe snapshot at once, as a lost write does, so that this snapshot is the one that is kept. A job with none takes none after it. The first fix lacked that half, which another seed showed.
- Cost: the other ranks no longer run to their end first. Under MPICH they would not either.
