# A direct move does not give way to its source's notice, and the job is lost

- Status: fixed
- Test: `tests/bugs/migration/moves/a-direct-move-does-not-give-way-to-a-sources-notice-and-the-job-is-lost`
- Rank: 1 (model-labelled)
- Group: notices
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: The old manual's `moving.md`: a direct move gives way to a notice after 8 s
- Shows: The node has 30 s of notice and three neighbours with room. Its rank goes on crossing a slow link, and the job ends with 1.
- The tester's cause: membership/src/coordinator/transit.rs:117 gives way only for nodes that have ranks after the move (read).
- The tester's remedy: One rule for every phase: an overdue notice ends whatever keeps its node from being emptied.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: An overdue notice aborts a resize in any phase, also one that takes the node's ranks across a link. See [the design](../last-copies-and-rentals.md).
