# A spot notice waits behind a `shrink` that is sending pages ahead

- Status: fixed
- Test: `tests/bugs/migration/moves/a-spot-notice-waits-behind-a-shrink-that-is-sending-pages-ahead`
- Rank: 2 (model-labelled)
- Group: notices
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A long move replans up to eight times, yields to a notice after 8 s, and is refused at a cut or deadline.
- Shows: After 30 s of notice the node still has its rank.
- The tester's cause: membership/src/coordinator/transit.rs:113 never gives way in `Staging`, in which pages cross the link for as long as it takes (read).
- The tester's remedy: One rule for every phase: an overdue notice ends whatever keeps its node from being emptied.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: An overdue notice aborts a resize in any phase, also one that takes the node's ranks across a link. See [the design](../last-copies-and-rentals.md).
