# Two clouds that reach different relays of home cannot talk through home, and the job stands still

- Status: fixed
- Test: `tests/bugs/mpi/network/two-clouds-on-different-home-relays-cannot-talk-through-home`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: two faults at once, or a firewall that gives each cloud a home relay of its own
- Promise: C7 (the old manual's `promises.md`, 5: "Home counts as a path between two clouds"), B6
- Shows: east and west have no path to each other. East reaches only home-relay-1 and west only home-relay-0, and those two reach each other. Both clouds are live. Expected their traffic to go through home. Got no message between them for as long as it lasts, and resizes refused with "domain east cannot reach west". Nothing is lost, and the job goes on when either path is back.
- Repeats: 3 of 3, and once in a random test; the control (both reach the same home relay) is right 2 of 2.
- The tester's cause: crates/net/forward/src/routes.rs `plan` and `onward`, and forwarder/inbound.rs (read, not proved). A path may pass one relay of home, and not two: a home relay's advert names only the clouds to which it has a link of its own.
- The tester's idea for a fix: let a home relay offer a cloud that a sibling reaches directly, one step worse than `Indirect`, and count the extra hop as a detour so that nothing can loop.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.

## The fix

- Cause: as the tester read. Home's relays also sent each other no adverts, and took from each other only packets for home.
- Fix: they exchange adverts. One that has no link to a cloud hands its packets to one that has. Such a path ranks below every other, so it carries nothing while a shorter one exists. A relay never offers it back to a sibling, and passes no such packet from sibling to sibling.
- Not taken: counting the hop as a detour. That would use up the detour which the packet may need among the far cloud's relays.
- Cost: adverts have one more grade, within protocol version 5. The hop between the two relays has no credit, so a full queue there drops packets, as on any path through home.
- Tests: also `only_home_passes_traffic_between_domains`.
