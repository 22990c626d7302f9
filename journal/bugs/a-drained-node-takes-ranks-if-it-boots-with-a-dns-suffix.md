# A node that was drained while switched off takes ranks if its agent's name has a DNS suffix

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-drained-node-takes-ranks-if-it-boots-with-a-dns-suffix`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A drain's mark outlasts any restart, and may be put on a node that is switched off. An agent's name may differ from the cluster file's in case and a DNS suffix.
- The tester's cause: With no agent known, `Directory::find` (crates/tools/cli/src/fleet/names.rs) marks the id of the listed name. `drain_of` (crates/control/membership/src/coordinator/draining.rs) compares ids only, and the agent that boots has another.
- The tester's idea for a fix: The log keeps each mark's name, so let the leader match a listed node to it as `nodes_like` does.
`drain east-1` of a listed node that is off exits with 0. The machine is started by hand, say for maintenance, and its agent is `east-1.cloud.internal`.
`grow model east` puts a rank on it, while `status` still says "drained: east-1". The node is switched off, and the job fails.
It showed in 2 of 2 runs, and the control (no suffix) is right. The last release has it too.

## The fix

- Cause: as the tester read it. The nodes of a stop that is under way were compared by id in the same way.
- Fix: the leader indexes drains and stops by host name (crates/control/membership/src/coordinator/marks.rs). A live agent has each mark of its domain whose name may mean its machine, unless a live agent has that very name. `undrain` of either name removes the mark, if the cluster file lists the machine. `drain` looks its names up again once they are marked, in case the machine booted and took ranks meanwhile.
- Cost: of two machines `n1` and `n1.other` in one domain, the second takes no new ranks while the first is both drained and off. The index is built again at each record about nodes.
- Other tests: membership's `nodes::a_drain_or_stop_covers_an_agent_that_comes_under_a_longer_name`.
