# The next Slurm job is refused the name of one that Slurm has killed

- Status: fixed
- Test: `tests/bugs/sites/slurm/the-next-slurm-job-is-refused-the-name-of-one-that-slurm-has-killed`
- Rank: 2 (model-labelled)
- Kind: a job fails to start
- Takes: an ordinary fault (a burst job's last checkpoint outlasts `KillWait`, at `scancel` or the time limit, and the next job of the chain has the same `--name`, as in the manual's `sbatch` line)
- Promise: E17; `slurm.sbatch` gives `run` `--wait 120` so that a job starts once its nodes are there. No page says that a name stays taken after Slurm has ended its job
- Shows: Slurm kills `run` and starts the dependent job within seconds. That fails at once with `a job named "model" is running; cancel it, or give another --name`, which breaks an unattended chain and loses its place in the queue.
- Repeats: 2 of 2 runs, and once by hand, on a real Slurm 22.05. The control is right.
- The tester's cause: the registrars keep a job whose `run` is silent for 30 s, and `create` (crates/tools/cli/src/run/mod.rs) gives up on a taken name at once, also with `--wait`.
- The tester's idea for a fix: with `--wait`, try again while the name's holder has a silent console, or for the whole wait.
- Found by: the operator's-tools tester (a model)
- Regression: no. The last release and 3256a69 have it.

## The fix

- Fix: `--wait` waits for the name as it does for nodes, before `run` catches signals or hands over to a console. After 10 s it says what it waits for, which it did not for a drained node either.
- Cost: with `--wait`, the name of a job that stays is refused only when the wait is over.
