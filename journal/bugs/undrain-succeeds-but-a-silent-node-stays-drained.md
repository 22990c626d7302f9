# `undrain` says "may take ranks" of a node that drained itself and is silent just then, and it stays drained

- Status: fixed
- Test: `tests/bugs/operations/fleet/undrain-succeeds-but-a-silent-node-stays-drained`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault (its agent is restarting, or its domain is cut off)
- Promise: O2, O13 (the old manual's `nodes.md`: the node stays drained "until `undrain`")
- Shows: `drain --self`, the agent is stopped, `undrain east-0` exits with 0, and the agent starts again. Expected: it takes ranks, or `undrain` says that it could not reach it. Got: "node east-0 is drained".
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: a node's own mark is known only from its live listing (crates/control/membership/src/coordinator/draining.rs:24), so crates/tools/cli/src/fleet/drain.rs:173 finds nobody to tell (read).
- The tester's idea for a fix: remember the mark with the silent node's name and fail, or log the undrain and give it to the agent when it returns.
- Found by: the operator tester (a model)

## The fix

- Cause: the leader knew a node's own drain only from its live listing.
- Fix: the leader logs it before the node is called free. `undrain` gets those nodes from the leader, waits 10 s for their agents, and fails otherwise.
- Also: giving the undrain to the agent when it returns was not chosen: it could cancel a later eviction notice, unless marks had identities.
