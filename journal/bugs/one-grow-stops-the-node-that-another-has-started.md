# Of two `grow` commands at once, one stops the node that the other has started and is waiting for

- Status: fixed
- Test: `tests/bugs/operations/fleet/one-grow-stops-the-node-that-another-has-started`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (two jobs grow into one cloud, and one command is interrupted)
- Promise: O12, B1 (X51 excuses it)
- Shows: the node boots for both. Expected the remaining `grow` to use it. Got it switched off by the other, a wait of all `wait_seconds` (300 by default), and "none of the nodes that were started came".
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/resize.rs:224 stops what it started unless a job holds it, and a command's wish for a node is recorded nowhere (read).
- The tester's idea for a fix: note a starting command's claim on its nodes in the log, with an expiry, and count it as a hold.
- Found by: the known tester (a model)

## The fix

- Cause: a command's wish for a node was recorded nowhere.
- Fix: a start is in the log until its `grow` ends, and a stop leaves its nodes out and names them.
- Also: `crates/control/membership/tests/scenarios/switching.rs` tests the overlaps. [Starts and stops in the log](../starts-and-stops-in-the-log.md) has the design.
