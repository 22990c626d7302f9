# A Slurm script that prepares and then runs is cancelled at its time limit

- Status: open
- Test: `tests/bugs/accounts/a-slurm-script-that-prepares-and-then-runs-is-cancelled-at-its-time-limit`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job can outlast its time limit. docs/deployment.md now names this limit.
- Shows: A script calls `slurm.sbatch` for a short preparation, and then for the model, which is suspended. In the next allocation the first call cancels the Slurm job. The model stays kept.
- Cause: `obstacle` in crates/tools/cli/src/batch.rs cancels for every finished call, by design. No setting lets such a call run again or be passed over (read).
- Repeats: 3 of 3 on a build from between 2071de38 and 0a27e7be; the control is right, and so is 85f2a334.
