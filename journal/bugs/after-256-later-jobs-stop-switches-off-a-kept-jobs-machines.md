# After 256 later jobs, `stop` switches off a kept job's machines

- Status: open
- Test: `tests/bugs/fleet/after-256-later-jobs-stop-switches-off-a-kept-jobs-machines`
- Rank: 1 (model-labelled)
- Group: forgotten-shelves
- Found by: a tester (a model)
- Promise: No command stops a node that keeps a shelved job (docs/nodes.md). A node keeps shelved images for 72 hours (docs/recovery.md).
- Shows: A job in a cloud loses its `run`, and is shelved. Then 256 other jobs end, as one Slurm array's do. `stop east` exits with 0 and stops the machines that have the job's newest snapshot. `resume` can then only go back to home's copy.
- Cause: `Registry::archive`, in `crates/control/membership/src/registry.rs`, drops the oldest ended job even if it is shelved, and its `keeps` go with it. So does its offer, which ends a `supply` that still has machines to stop (read).
- Fix: None yet. Forget other jobs before one that is shelved or has rentals.
