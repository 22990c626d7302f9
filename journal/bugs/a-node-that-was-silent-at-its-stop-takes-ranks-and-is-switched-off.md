# A node that was silent when its stop began takes ranks when it is heard again, and the stop then ends the job

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-node-that-was-silent-at-its-stop-takes-ranks-and-is-switched-off`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: No job takes a node that is being stopped. A stopped node whose agent is heard again without having restarted stays drained.
- The tester's cause: `begin_switching` (crates/control/membership/src/coordinator/switching.rs) records an agent's life only if it answers at that moment, and `Power::end` (power.rs) keeps nothing for a node that has none.
- The tester's idea for a fix: Record the last life that was heard of a silent node, or keep any life that began before the stop closed.
East's node is paused for over 4 s. `stop east` calls the cloud, which accepts the request, and prints "stopped". The node resumes with the same agent,
`grow` puts a rank on it, the cloud carries out the stop, and the job fails. If the pause begins after `stop` does, the node stays drained and `grow` is refused.
It showed in 2 of 2 runs, and the control is right. The last release has it too.

## The fix

- Cause: as the tester read it.
- Fix: a stop records the last life that the leader has heard of each node, whether or not it answers. A start still records only a life that answers, since that is how it knows that it may wake a suspended node.
- Weighed: closing every life that began before the stop compares a node's clock with the leader's, and would drain a machine that boots with a slow clock. Closing every node of unknown life would drain all that `stop DOMAIN` finds switched off, against whoever starts them by hand.
- Left: the leader remembers a silent node for 10 minutes, and not across a change of leader. One that has been silent for longer, and wakes between its stop command's success and the stop itself, passes for a new boot.
- Other tests: membership's `nodes::a_node_that_is_silent_at_its_stop_is_closed_until_it_restarts`.
