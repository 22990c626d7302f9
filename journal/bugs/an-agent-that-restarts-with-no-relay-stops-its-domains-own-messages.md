# An agent that restarts while its domain has no relay stops its ranks' messages inside the domain

- Status: open
- Test: `tests/bugs/messages/an-agent-that-restarts-with-no-relay-stops-its-domains-own-messages`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (an agent restarts while all its domain's relays are dead)
- Promise: C11, E16 (docs/network.md, Routes: "a domain works on with its relays dead")
- Shows: two ranks on two nodes of east talk only to each other. With east's relay dead they go on. Once one of their agents is restarted they stand still until the relay is back, 15 s here. Nothing is lost. In a cut, with the relays alive, an agent's restart does no harm.
- Repeats: 3 of 3; the control is right.
- The tester's cause: an agent keeps the job's map and its neighbours' addresses only in memory, and gets both from a relay (crates/daemons/agent/src/switch.rs; not traced further).
- The tester's idea for a fix: keep both in the state directory, or take the map from the ranks and the addresses from a neighbour that dials.
- Found by: the core tester (a model)
