# A heterogeneous Slurm job runs on its first component alone

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-heterogeneous-slurm-job-runs-on-its-first-part-alone`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Shows: of `sbatch --nodes 1 : --nodes 1 slurm.sbatch`, all ranks run on the first node, with no word.
- Cause: `SLURM_JOB_NODELIST` has only the first component's nodes.

## The fix

[Each component gets its steps](../slurms-steps.md).
