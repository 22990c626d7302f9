# After a refused drain, one lost node ends a job whose snapshot is called safe

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-lost-node-ends-the-job-after-a-refused-drain`
- Rank: 2 (model-labelled)
- Kind: the job is lost
- Takes: an ordinary fault after an uncommon step. The operator has drained all nodes of a job's allocation, as for a rack's maintenance, and lets the job run out there
- Promise: R1, R6
- Shows: `drain` exits with 3, `snapshot` is done, and `status` says "snapshot 2 is safe, at home too". One of the three nodes dies. Expected a rollback, or a wait for `undrain`. Got at once "job j failed: home-1 stopped answering, and no node is left for the ranks", with two of its nodes alive. Nothing had warned of that.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: `plan_rollback` (crates/control/membership/src/coordinator/rollbacks.rs) takes only `usable` nodes, which leaves out drained ones, and gives up on `NoNode` (read).
- The tester's idea for a fix: as a last resort, use drained nodes that still have the job's ranks. Nobody has been told that those are free. Or wait, and ask for `undrain`; the script accepts both.
- Regression: no. The last landed code has it too.
- Found by: the operator tester (a model)

## Fix

The tester's cause was right. Where the job would be given up, the plan is made again with the nodes that run its ranks. The job holds those, so none has been called free. Waiting for `undrain` was the other option, and would stall the job for a night.
