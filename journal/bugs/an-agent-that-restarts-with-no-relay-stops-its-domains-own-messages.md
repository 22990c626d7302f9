# An agent that restarts while its domain has no relay stops its ranks' messages inside the domain

- Status: fixed
- Test: `tests/bugs/mpi/network/an-agent-that-restarts-with-no-relay-stops-its-domains-own-messages`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (an agent restarts while all its domain's relays are dead)
- Promise: C11, E16 (the old manual's `network.md`, Routes: "a domain works on with its relays dead")
- Shows: two ranks on two nodes of east talk only to each other. With east's relay dead they go on. Once one of their agents is restarted they stand still until the relay is back, 15 s here. Nothing is lost. In a cut, with the relays alive, an agent's restart does no harm.
- Repeats: 3 of 3; the control is right.
- The tester's cause: an agent keeps the job's map and its neighbours' addresses only in memory, and gets both from a relay (crates/daemons/agent/src/switch.rs; not traced further).
- The tester's idea for a fix: keep both in the state directory, or take the map from the ranks and the addresses from a neighbour that dials.
- Found by: the core tester (a model)

## The fix

The cause was as read, and the neighbours also lacked the agent's new port. An agent keeps its jobs, its port and the addresses of those jobs' nodes in `memory` in its state directory, written apart from its own thread and at most twice a second.
If it finds ranks running when it starts, it listens at the same port. If no relay has answered after 1 s, it goes on with those jobs, but only if they are exactly the versions that its bookmark marks. It is then where an agent that never died would be.

With both of east's agents killed for 2 s and one of them killed again, the longest exchange took 3 s, against 15 s before. An agent that has also lost its state directory still waits for a relay.
Membership's `feeds::an_agent_recalls_only_the_jobs_that_it_last_held_and_only_until_a_feed_opens` checks the rule.
