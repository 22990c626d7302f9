# After 256 later jobs, `stop` switches off a kept job's machines

- Status: fixed
- Test: `tests/bugs/operations/fleet/after-256-later-jobs-stop-switches-off-a-kept-jobs-machines`
- Rank: 1 (model-labelled)
- Group: forgotten-shelves
- Found by: a tester (a model)
- Promise: No command stops a node that keeps a shelved job (the old manual's `nodes.md`). A node keeps shelved images for 72 hours (the old manual's `recovery.md`).
- Shows: A job in a cloud loses its `run`, and is shelved. Then 256 other jobs end, as one Slurm array's do. `stop east` exits with 0 and stops the machines that have the job's newest snapshot. `resume` can then only go back to home's copy.
- Cause: `Registry::archive`, in `crates/control/membership/src/registry.rs`, drops the oldest ended job even if it is shelved, and its `keeps` go with it. So does its offer, which ends a `supply` that still has machines to stop (read).
- Fix: ended jobs that are shelved or have machines left are counted apart, up to 512. When bytes are short, the others go first. Records from before format 8 forget as they did, so that all registrars come to one state.
- What is left: a copy of the log must fit in one message. Beyond 512 such jobs, or 4 MiB of them, the oldest is still forgotten.
