# A suspended `shrink` says "stopped" and leaves its nodes drained

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-suspended-shrink-says-stopped-and-leaves-its-nodes-drained`
- Rank: 3 (model-labelled)
- Kind: a false success
- Takes: an unusual case (`shrink` is suspended, as by Ctrl-Z or a laptop's sleep, for over 30 s while its stop command runs)
- Promise: a node stays drained after a stop only if it is `NOT STOPPED`, with status 5, or its agent is heard again (the old manual's `nodes.md`, Starting and stopping)
- Shows: `shrink` prints `stopped: east-0` and exits with 0. The node stays drained, and the next `grow` is refused with "domain east has no live node: start an agent there", which does not name the mark. With other nodes in the domain, later bursts would be smaller with no word (read).
- Repeats: 2 of 2 runs, and once by hand. The control is right.
- The tester's cause: `end_orphaned_switchings` (crates/control/membership/src/coordinator/switching.rs) ends the stop and keeps the marks. The command's own `end_switching` then finds no such token, and answers `Logged`.
- The tester's idea for a fix: tell the command that its stop was given up, so that it says which nodes stay drained. Have `grow` name the drained nodes that it could otherwise start.
- Found by: the operator's-tools tester (a model)
- Regression: yes. The last release is right. 3256a69 has it.

## The fix

- Fix: the log remembers which nodes are drained only because a stop ended with no word of them. That stop's late word opens them. An operator's drain or another unfinished stop, before or since, keeps the mark.
- Rejected: having the command undrain them. It cannot tell the mark from an operator's drain during its sleep.
- Cost: one more map in the unreleased format 6 of the log.
- Also tested by the two `a_suspended_stop_` scenarios in crates/control/membership/tests/scenarios/switching.rs.
