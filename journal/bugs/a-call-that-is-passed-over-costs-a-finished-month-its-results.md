# A finished call that is passed over gives 0 and no output, so the script's next lines destroy that call's results

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-call-that-is-passed-over-costs-a-finished-month-its-results`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: The old manual's `deployment.md`: "a script must either skip what it has finished, or make its calls differ". This one makes them differ.
- Shows: For each month the script runs `slurm.sbatch --name month-N ... >printed.N` and `cp history archive/history.N`. Slurm preempts it in month 2. In the next allocation month 1 is passed over with 0: `printed.1` is left empty, and month 2's unfinished history is copied over month 1's archive. Slurm says COMPLETED. Any other MPI would have made both again.
- Cause: `Turn::Finished` in crates/tools/cli/src/batch.rs repeats only the status. Nothing checks that the call's files and output are still as it left them (read). Refusing to pass over a call would do.
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe.
- Fix: only [a call whose results are intact](a-slurm-script-that-prepares-and-then-runs-is-cancelled-at-its-time-limit.md) is passed over. Any other cancels the Slurm job, since a script need not heed a status. The unfinished job stays kept.
- Cost: a script that runs one program several times must skip the finished calls itself.
