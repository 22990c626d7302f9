# The steps of a Slurm job

## The problem

One `srun` once started all agents. It [kills its whole step when a crashed node comes back](bugs/a-rebooted-slurm-node-makes-srun-kill-the-whole-job.md), so each node got a step of its own.
But each `srun` listens on ports, by Slurm's manual 3, and 2 more for every 48 nodes. A site with a `SrunPortRange` of 1,000 could not start 512 nodes. A tester (a model) showed it with 8 ports for 4.

## Options

| Option | Outcome |
|---|---|
| One step again, started anew when it ends | Every reboot kills all ranks, also at sites with ports to spare |
| Run each node's `srun` on that node | Starting it there takes another `srun`, or ssh |
| As many steps as the range allows, and a shared one is started anew | Chosen. With no range nothing changes, and 512 nodes in 1,000 ports go three to a step |

A shared step that ends is started again on those of its nodes that Slurm still lists. Their agents find their state directories, so their images are there for the rollback.
The count assumes that the first node's ports are all this job's, as with `--exclusive`. The largest trial had three nodes in a step; 512 is arithmetic.
The first test crashed and rebooted one of those three. It passed with no restart, since that time `srun` let the step live. So the test kills a shared step itself.

## Heterogeneous jobs

A step lies in one component, by `--het-group`. All components' nodes are one list of hosts, in their order, and ranks are dealt to it as to any other. No program is bound to a component:
`--ppn` and the programs' order decide, as with `mpiexec`.
