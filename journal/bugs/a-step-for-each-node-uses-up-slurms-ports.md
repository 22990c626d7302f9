# A step for each node uses up `SrunPortRange`

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-step-for-each-node-uses-up-slurms-ports`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Shows: with 8 ports for 4 nodes, as 1,000 are for 512, some agents never start, and neither does the job. One `srun` over all nodes fits.

## The fix

[Nodes share steps as far as the range demands](../slurms-steps.md).
