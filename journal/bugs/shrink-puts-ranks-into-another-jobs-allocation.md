# `shrink` puts ranks into another job's allocation, if its own job has none

- Status: fixed
- Test: `tests/bugs/sites/slurm/shrink-puts-ranks-into-another-jobs-allocation`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (one job from slurm.sbatch, and one from a plain `run`)
- Promise: O10 (the old manual's `nodes.md`: "`shrink` never puts a rank into another job's Slurm allocation"; the table above that sentence, "with none, all of home's nodes", contradicts it)
- Shows: `batch` has home-1 as its allocation, and `model` has only used home-0 and east. Expected: `shrink model east` keeps off home-1. Got: two ranks go there, where Slurm kills them when `batch` ends.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/control/membership/src/ownership.rs:42 gives a job with no allocation all of home, and crates/tools/cli/src/resize/pool.rs:16 tries that before `Foreign` (read).
- The tester's idea for a fix: leave out of "all of home" the nodes in other jobs' allocations that the job does not hold. `grow JOB home`, drains, rollbacks, snapshots' holders and detached consoles choose in the same way.
- Found by: the operator tester (a model)

## The fix

- Cause: "all of home" ignored other jobs' allocations, in three separate copies of the rule.
- Fix: one function, `usable_nodes`, serves plans, rollbacks, snapshots, spawns and consoles.
- Also: [Who holds a node](../who-holds-a-node.md) has the design.
