# `drain` throws home's copy away, and the job then cannot outlive its cloud

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-throws-homes-copy-away-and-a-lost-cloud-then-ends-the-job`
- Rank: 1 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Home's copy outlives all cloud nodes and one at home; `shrink --abandon` returns to it, or is refused if it visibly cannot. `drain` exits 0 only when no job holds the nodes, moves only their ranks, and its mark outlasts restarts.
- Shows: `drain` of its two holders exits 0 with no warning. When the cloud is lost, the job has nothing to go back to.
- The tester's cause: membership/src/coordinator/snapshots.rs:211 makes a resize wait only for the safe snapshot. protection.rs:557 then drops home's copy (read).
- The tester's remedy: Hand every copy on before its holder is released; within home that crosses no link.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: The nodes stay held until home has a new copy, and `drain` waits for that. See [the design](../last-copies-and-rentals.md).
