# A chain's next month is called finished after a crash

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-chains-next-month-is-called-finished-after-a-crash`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a reviewer (a model)
- Promise: if all of a script's calls had finished, they run again (the old manual's `deployment.md`).
- Shows: a script runs a month and a plot, and queues itself again. The plot dies of `SIGSEGV`. The next month's call exits with 0 and has not run, and Slurm says COMPLETED.
- Cause: (proved) a crash left its call unfinished for good, so the script seemed to be on its way to it. Calls after the last unfinished one were not compared either, so one that had failed could be answered with an earlier twin's 0.
- Fix: a program's own crash finishes its call. [A call is passed over](a-slurm-script-that-prepares-and-then-runs-is-cancelled-at-its-time-limit.md) only if the last can go on.
