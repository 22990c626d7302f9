# When two commands stop the same node, the first lifts the fence, and the second switches it off under a job

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-second-stop-switches-off-a-node-that-a-job-has-taken`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (two of `stop`, `shrink` and `grow` overlap, and one call to the cloud is slow)
- Promise: O10 (the old manual's `nodes.md`: "A node is drained while it is being stopped, so no job can take it in between")
- Shows: two `stop east` overlap. After the first has returned, `grow` starts east-0 and moves a rank there. The second one's stop command then reaches the machine. All three commands exit with 0, and the job fails with its node lost. With one `stop`, `grow` is refused.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/fleet/power.rs:106 relies on a mark that is already there, taking it for an operator's, and its owner removes it at :125 (read).
- The tester's idea for a fix: give each stop a mark of its own in the log, apart from the operator's drain, and keep the node closed while any is left. That also cures a-drain-is-undone-by-a-shrink-that-is-stopping-the-node, and could end the mark of a `stop` that was interrupted, which now stays for good.
- Found by: the operator tester (a model)

## The fix

- Cause: two stops shared one mark, and the first to end removed it.
- Fix: a node is closed while any stop's entry names it. `undrain` refuses such a node.
- Also: `crates/control/membership/tests/scenarios/switching.rs` tests the overlaps. [Starts and stops in the log](../starts-and-stops-in-the-log.md) has the design.
