# A long `shrink` ignores notices for three of its sources, and the safe snapshot is lost

- Status: fixed
- Test: `tests/bugs/migration/moves/a-long-shrink-ignores-three-notices-and-loses-the-safe-snapshot`
- Rank: 1 (model-labelled)
- Group: notices
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A move of 3 s or more in a job with snapshots outlives lost targets, lost sources and notices, keeping what has crossed. A long move replans up to eight times, yields to a notice after 8 s, and is refused at a cut or deadline.
- Shows: Three of six nodes have 30 s of notice. Nothing happens until they are evicted, and the job goes back to home's older copy.
- The tester's cause: membership/src/coordinator/transit.rs:104 cannot spare them, since the snapshot would not survive, and :117 gives way only for nodes that have ranks after the move (read).
- The tester's remedy: Give way to every overdue notice that cannot be spared, or copy those images to neighbours first.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: An overdue notice aborts a resize in any phase, also one that takes the node's ranks across a link. See [the design](../last-copies-and-rentals.md).
