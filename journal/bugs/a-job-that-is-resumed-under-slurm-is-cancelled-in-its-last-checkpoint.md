# After `slurm.sbatch resume`, Slurm's SIGTERM cancels a job that is saving

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-job-that-is-resumed-under-slurm-is-cancelled-in-its-last-checkpoint`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once.
- Shows: a job that began outside Slurm "was cancelled" at once, with 0 of its checkpoint's 40 lines
- The tester's cause: crates/daemons/console/src/kept/resuming.rs:117 replaces the environment by the first `run`'s, so supervise/signals.rs:31 finds no `SLURM_JOB_ID` and takes Slurm's repeat for a second SIGTERM
- The tester's remedy: keep the ranks' environment as data, and leave `resume` its own
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: `resume` took on the first `run`'s environment, and with it the lack of `SLURM_JOB_ID`
- Fix: `resume` keeps its own value of that variable, or its own lack of one
