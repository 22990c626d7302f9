# A paused Slurm job fails if the job that it was paused for uses `slurm.sbatch` too

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-paused-slurm-job-fails-if-another-job-uses-its-node-meanwhile`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: The old manual's `deployment.md`: if Slurm pauses the allocation, the job "waits, and runs on".
- Shows: After `scontrol resume`: "rank 0 cannot restart on home-0: cannot get the image". Slurm says FAILED, and the job is not queued again. It is kept, for a resumption by hand. Two nodes fare the same.
- Cause: The urgent job's agent has the same name and another state directory. The leader takes that for a node that has restarted without its ranks, and rolls back onto an agent with no images (read).
- Repeats: 2 of 2 at 85f2a334; the control is right. It shows on 953f10fe too.
- Fix: `slurm.sbatch` asks Slurm whether the user has a paused job on its nodes. If so, or if Slurm does not say, its agents are named `NODE_JOB`. The record keeps those names while the job's images may be on the nodes.
- Not chosen: queueing the paused job again, which would lose its work since its last snapshot.
- Cost: one `squeue` for each call. `drain` and `move` know such a node by its longer name.
- What is left: two accounts that share one cluster still share names.
