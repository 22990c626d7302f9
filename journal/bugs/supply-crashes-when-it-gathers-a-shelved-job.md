# `supply` crashes when it gathers a shelved job

- Status: fixed
- Test: `tests/bugs/operations/fleet/supply-crashes-when-it-gathers-a-shelved-job`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: `supply` stops all its machines when the job ends, and gathers a shelved job first (the old manual's `offers.md`).
- Shows: A job that has grown loses its `run`, or Slurm kills it. `supply` fetches the images, and then panics. It has no standard error, so nobody is told. The job stays on its nodes, and the machines run on for good, also after `resume` has taken the job to its end.
- Cause: `as_operator`, in `crates/tools/cli/src/fleet.rs`, has a runtime of one thread. `Handover::write` and `Handover::gather`, in `crates/daemons/console/src/kept/shelved.rs`, call `block_in_place`, which panics there. So every gathering ends `supply`, whether it succeeds or fails.
- Fix: `supply` has a runtime with a worker. A gathering that finds the directory made by another command has succeeded, so `slurm.sbatch` and `resume` go on if `supply` was first (read).
