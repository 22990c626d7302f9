# A short cut makes `stop` call a running node stopped and lift its fence, and the stop then hits a job

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-cut-makes-stop-call-a-running-node-stopped`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (a cut, or a restart of the cloud's relays, while an asynchronous stop is under way)
- Promise: O10, O12 (the old manual's `nodes.md`: "A node is drained while it is being stopped, so no job can take it in between")
- Shows: the stop command returns at once and the machine goes 30 s later, as with a cloud's own tool. East is cut off for 12 s meanwhile. Expected: `stop` waits, or says `NOT STOPPED`, and `grow` is refused. Got: `stopped: east-0` and status 0 after 4 s, with the node running. After the heal `grow` moves a rank there, the stop takes effect, and the job, which has no snapshots, fails. A stop that never takes effect would be reported as done in the same way.
- Repeats: 3 of 3 runs, and 1 of 1 with the relay killed instead; the control (no cut) is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/fleet/power.rs:136, `await_nodes` (read). A node counts as gone when the leader does not list it, and an unreachable domain lists none. Line 125 then undrains it.
- The tester's idea for a fix: count a node as gone only while its domain is reachable, or keep the mark until the agent has a new boot.
- Found by: the leads tester (a model)

## The fix

- Cause: as the tester read: an unlisted node was taken for stopped.
- Fix: a node is gone only while a relay of its domain has answered without a break for 4 s (`lists_all_nodes`), which also covers a relay that has just restarted. The log remembers the agent's life, and keeps the node closed if that same life is heard again.
- Cost: a stop in a domain whose relays are off ends with NOT STOPPED and drained nodes.
- Also: `crates/control/membership/tests/scenarios/switching.rs` tests the overlaps. [Starts and stops in the log](../starts-and-stops-in-the-log.md) has the design.
