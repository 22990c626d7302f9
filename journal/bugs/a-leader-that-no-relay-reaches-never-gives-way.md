# A leading registrar that loses the relays, and keeps its peers, leads for ever, and nothing can be resized

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-leader-that-no-relay-reaches-never-gives-way`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (a firewall rule or a route fails on one registrar's host)
- Promise: E14, B1 (the old manual's `epochs.md`, Registrars: "Run three or five", so that one may fail)
- Shows: the leader drops all packets from home's relays. The other two registrars and all relays are healthy. For the 40 s that I waited every `join` is refused with "no leading registrar answered for 6 s; check that the registrars run", and they all do. If the leader is unplugged altogether, another leads and the join is done. By the code no death is declared meanwhile, and ranks that a resize has stopped stay stopped.
- Repeats: 3 of 3; the control is right.
- The tester's cause: crates/daemons/registrar/src/registrar.rs (read). Raft's heartbeats take the registrars' direct connections, so the leader keeps its term. Relays and commands reach a registrar only through a relay, and nothing makes a leader with no aggregator step down.
- The tester's idea for a fix: a leader that has had no home relay for a few seconds, while a follower has one, hands over to it. One with no relay does not stand for election.
- Found by: the core tester (a model)

## The fix

- Cause: nothing made a leader with no relay step down.
- Fix: after 4 s it asks its peers, and if one has a relay it steps down and does not stand for 3 s.
- Also: Raft's own transfer drops proposals meanwhile, which a registrar takes for a failure. Keeping every registrar with no relay out of elections could leave none to win, if it alone has the newest entries.
