# With `--wdir` and a relative `$CAUSEWAY_CLUSTER`, a Slurm job fails in its second allocation

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeued-job-with-wdir-cannot-find-its-cluster-file`
- Rank: 3 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: CHANGELOG.md: a job "is queued again in an array, with `--wdir`". The old manual's `deployment.md` has `export CAUSEWAY_CLUSTER=site/cluster.toml`.
- Shows: The job is suspended and queued again. Then: "cannot read the cluster file", and Slurm says FAILED. It can be resumed by hand.
- Cause: `prepare` in crates/tools/cli/src/batch.rs enters the program's directory before it starts `resume`, which reads the variable there (read).
- Repeats: 2 of 2 at 85f2a334; the control is right. 953f10fe does not queue such a job again.
- Fix: `resume` is given the cluster file's absolute path.
