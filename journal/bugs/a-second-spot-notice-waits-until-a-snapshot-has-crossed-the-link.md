# A second spot notice waits until a snapshot has crossed the link

- Status: fixed
- Test: `tests/bugs/migration/moves/a-second-spot-notice-waits-until-a-snapshot-has-crossed-the-link`
- Rank: 2 (model-labelled)
- Group: notices
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: The old manual's `nodes.md`: a notice waits for another move for at most 8 s
- Shows: east-1 has 30 s of notice and east-2 has room, but its rank never leaves.
- The tester's cause: membership/src/coordinator/decide.rs:204 keeps the first resize open until its snapshot is safe, and a cloud of two sends that home. transit.rs:114 gives way only while undecided (read).
- The tester's remedy: Let a drain begin while the last resize only awaits its snapshot.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: At an overdue notice the resize settles, and the job goes on holding the nodes whose images it needs. See [the design](../last-copies-and-rentals.md).
