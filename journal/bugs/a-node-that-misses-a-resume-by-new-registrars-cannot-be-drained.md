# A node that misses a `resume` by new registrars cannot be drained

- Status: open
- Test: `tests/bugs/recovery/kept/a-node-that-misses-a-resume-by-new-registrars-cannot-be-drained`
- Rank: 3 (model-labelled)
- Group: lineage
- Found by: a tester (a model), from a fixer's lead
- Promise: `drain` gives 0 if no job holds any of the nodes (the old manual's `nodes.md`).
- Shows: An outage takes a job's `run` and the registrar's disk. The job is resumed while one node is still off, and succeeds. That node returns, and `drain` gives 4 and asks for the job to be resumed. It also names the directory to delete. A stop asks the same question (read).
- Cause: `resume` clears only live nodes' shelves. `is_unlogged` in crates/control/fleet/src/shelves.rs does not ask whether a job in the log came from the shelved one.
- Repeats: 2 of 2; the control is right. The build from before 35a9b5ed is right, so this is a regression.
