# A job that Slurm pauses for 20 s fails when Slurm lets it go on

- Status: fixed
- Test: `tests/bugs/sites/slurm/scontrol-suspend-ends-a-job`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: README.md, a drop-in MPI; the old manual's `deployment.md`, Slurm, names no such limit
- Shows: after `scontrol suspend` and `resume`, as in gang scheduling, every rank "was lost with its node". Nothing is kept. Stock MPICH, on one node, runs on.
- The tester's cause: the agents are steps of the allocation, so they pause too, and the registrars give their nodes up after 10 s. A job at home has no snapshot (read).
- The tester's remedy: have agents and `run` report Slurm's SIGTSTP as a pause; wait for a job whose nodes and console fall silent together.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the registrars took the paused agents for lost
- Fix: [`causeway batch`](../outlasting-allocations.md) logs the pause at Slurm's SIGTSTP, and the registrars wait it out
