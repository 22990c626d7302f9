# Two clouds that reach different relays of home cannot talk through home, and the job stands still

- Status: open
- Test: `tests/bugs/messages/two-clouds-on-different-home-relays-cannot-talk-through-home`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: two faults at once, or a firewall that gives each cloud a home relay of its own
- Promise: C7 (docs/promises.md, 5: "Home counts as a path between two clouds"), B6
- Shows: east and west have no path to each other. East reaches only home-relay-1 and west only home-relay-0, and those two reach each other. Both clouds are live. Expected their traffic to go through home. Got no message between them for as long as it lasts, and resizes refused with "domain east cannot reach west". Nothing is lost, and the job goes on when either path is back.
- Repeats: 3 of 3, and once in a random test; the control (both reach the same home relay) is right 2 of 2.
- The tester's cause: crates/net/forward/src/routes.rs `plan` and `onward`, and forwarder/inbound.rs (read, not proved). A path may pass one relay of home, and not two: a home relay's advert names only the clouds to which it has a link of its own.
- The tester's idea for a fix: let a home relay offer a cloud that a sibling reaches directly, one step worse than `Indirect`, and count the extra hop as a detour so that nothing can loop.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.
