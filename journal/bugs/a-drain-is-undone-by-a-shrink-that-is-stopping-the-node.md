# A confirmed `drain` is forgotten if another command was stopping the node

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-drain-is-undone-by-a-shrink-that-is-stopping-the-node`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: plain use (two operators or scripts; a cloud takes a minute or more to stop a machine)
- Promise: O11 (the mark lasts until `undrain`)
- Shows: while `shrink` waits for east-0's stop command, `drain east-0` exits with 0. Expected: the node stays drained. Got: `status` lists no drained node, and when the machine is next started it takes a rank.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/fleet/power.rs:107 fences with the operator's own kind of mark. The drain finds it there and logs nothing (crates/control/membership/src/coordinator/draining.rs:30), and power.rs:125 then removes it (read).
- The tester's idea for a fix: keep a stop's fence apart from the operator's mark. `stop` and `grow` fence in the same way.
- Found by: the operator tester (a model)

## The fix

- Cause: a stop borrowed the operator's one mark, and removed it.
- Fix: each stop is in the log under its own token, and never touches the operator's mark.
- Also: `crates/control/membership/tests/scenarios/switching.rs` tests the overlaps. [Starts and stops in the log](../starts-and-stops-in-the-log.md) has the design.
