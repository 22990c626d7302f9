# A coupled model that is given to `slurm.sbatch` runs only its first program, with status 0

- Status: fixed
- Test: `tests/bugs/sites/slurm/sbatch-drops-the-colon-and-only-the-first-program-runs`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Shows: `sbatch slurm.sbatch -n 3 atmosphere : -n 2 ocean` runs 3 ranks of `atmosphere`, with `-n 2 ocean` as arguments.
- Cause: `sbatch` removes every lone `:` from its script's arguments.

## The fix

[`::` separates programs, and a call that may have lost a colon is refused](../programs-under-sbatch.md).
