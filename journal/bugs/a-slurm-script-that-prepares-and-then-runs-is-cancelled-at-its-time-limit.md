# A Slurm script that prepares and then runs is cancelled at its time limit

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-slurm-script-that-prepares-and-then-runs-is-cancelled-at-its-time-limit`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job can outlast its time limit.
- Shows: A script calls `slurm.sbatch` for a short preparation, and then for the model, which is suspended. In the next allocation the first call cancels the Slurm job. The model stays kept.
- Cause: `obstacle` in crates/tools/cli/src/batch.rs cancels for every finished call, by design. No setting lets such a call run again or be passed over (read).
- Repeats: 3 of 3 on a build from between 2071de38 and 0a27e7be; the control is right, and so is 85f2a334.
- Fix: a call that succeeds records [the files that its ranks have changed](a-requeue-archives-the-models-file-that-only-a-namelist-names.md). It is passed over if they are all unchanged, no later call has run the same program, and the last call can go on. What it printed is [printed again](a-requeue-empties-the-logs-of-a-scripts-calls.md). Any other finished call still cancels the Slurm job.
- Not chosen: running it again, as stock MPI does. There the model begins anew too; here the preparation would overwrite the files of a model that is half-way.
- Cost: a copy of that output beside the record.
- What is left: a model that rewrites one of the preparation's files, or shares its program (`python`, a wrapper), is still cancelled and kept. So is one whose preparation prints to a pipe or needed two allocations.
