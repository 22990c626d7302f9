# `sbatch` with a task count starts several agents on each node, and the job often fails

- Status: fixed
- Test: `tests/bugs/sites/slurm/sbatch-with-a-task-count-starts-several-agents-on-each-node`
- Rank: 1 (model-labelled)
- Kind: the main job stops
- Takes: plain use (`sbatch --nodes 2 --ntasks-per-node 4 slurm.sbatch ...`, or `-n 8`, as MPI jobs are usually submitted)
- Promise: "`slurm.sbatch` starts an agent on each node of an allocation, and the job on them" (the old manual's `deployment.md`)
- Shows: `srun` warns that it ignores `--ntasks-per-node 1`, and starts one agent for each task, all under the node's name. They displace each other, and about one job in three fails at once with "rank 0 (m0) on home-0 is gone: its node or agent restarted". The others run, with dozens of refusals in their output, and the surplus agents exit after 5 s.
- Repeats: the surplus agents in every submission; the failure in 5 of 18, on a real Slurm 22.05. The control is right. The script is wrong on either sign, since the failure is a race.
- The tester's cause: `srun` in packaging/slurm.sbatch inherits `SLURM_NTASKS`, which overrides `--ntasks-per-node 1`. In 0.4.0 the surplus agents shared one `--state`, which presumably kept them out. Now each has its own from `mktemp`. Agents that start together are not kept apart by "another agent of this name answers" before `run` has given them ranks (inferred).
- The tester's idea for a fix: `srun --nodes "$SLURM_JOB_NUM_NODES" --ntasks "$SLURM_JOB_NUM_NODES"`. Check also that the one task gets all the node's cores under `--cpus-per-task`.
- Found by: the operator's-tools tester (a model)
- Regression: yes. The last release, with its own script, ran 4 of 4. 3256a69 has it.

## The fix

- Cause: as the tester read it.
- Fix: `srun` is given as many nodes and tasks as the allocation has hosts, and inherits no count of processors for a task.
- Test: the script now counts the agents while each job runs, since their state directories are removed afterwards. It also submits `-n 8` and `--cpus-per-task 2`, and checks that the step has every processor.
- Not changed: a relay checks a name when it is greeted, but lists the agent only after the handshake, so two that greet together both pass. Two relays can also each keep another of them ([the same gap](a-second-machine-with-a-nodes-name-runs-its-rank-twice.md)). Both were read, not proved.
