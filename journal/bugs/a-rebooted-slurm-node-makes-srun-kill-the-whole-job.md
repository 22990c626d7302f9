# A rebooted Slurm node makes srun kill the whole job

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-rebooted-slurm-node-makes-srun-kill-the-whole-job`
- Found by: a reviewer (a model)
- Shows: a node that is back before `SlurmdTimeout` has no step. `srun` then aborts the step on every node, whatever `--no-kill` says, and so ended a job that had rolled back and run on.
- Fix: a step for each node. The price is an `srun` for each on the first node; more than three have not been tried.
