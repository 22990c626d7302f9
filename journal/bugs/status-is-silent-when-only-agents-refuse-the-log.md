# When only the agents refuse a new log, `status` does not say so, and a new job can hang on them

- Status: fixed
- Test: `tests/bugs/operations/daemons/status-is-silent-when-only-agents-refuse-the-log`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (all registrars' disks are lost, and the relays restart too, as when they share machines)
- Promise: U8
- Shows: expected: `status` says that hosts refuse the log. Got: home is "up" with 0 nodes, and no cause. In 2 of 4 tries by hand, a new `run` was also placed on a refusing node and stayed "running" with no rank, once for 10 minutes; the script leaves that out.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: an agent that rejects a feed only closes the link and logs (crates/control/membership/src/follower.rs:185), and only relays send objections (read). It then dials again, so it is probably listed for a moment each time and never counts as lost (inferred).
- The tester's idea for a fix: let an agent object through its relay, and keep such a node unlisted.
- Found by: the operator tester (a model)

## The fix

- Cause: an agent only closed its link, and was listed again at each dial.
- Fix: it tells the relay why when it dials again. The relay lists no node that objects, or that has seen another lineage or a later point, until the node says that it follows. `status` names one such node.
- Cost: one more message each time a feed opens.
