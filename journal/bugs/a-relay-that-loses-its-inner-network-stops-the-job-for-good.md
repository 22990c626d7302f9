# One relay that loses its own domain's network, and keeps the wide area, stops the job for as long as that lasts

- Status: fixed
- Test: `tests/bugs/mpi/network/a-relay-that-loses-its-inner-network-stops-the-job-for-good`
- Rank: 1 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (the inner card, cable or switch port of one gateway fails, or its inner firewall rule is wrong)
- Promise: B6, C1, C9 (the old manual's `network.md`, Routes: a relay sends to its partner "or else spreads over that domain's healthy relays")
- Shows: east has three relays. One drops all that comes from its own domain, and still answers home's relays. Expected a delay of seconds, as when it is unplugged altogether. The job makes no step, for the 120 s that I waited, and `status` shows 3 of 3 relays and 9/9 links up. With `RELAY=home-relay-1` it is the same, and `status` also blames east-relay-1, which is healthy. The job goes on when the fault ends.
- Repeats: 4 of 4; the control (the relay loses both networks) is right.
- The tester's cause: crates/net/forward/src/routes.rs, `plan` (read). A link to a far relay is judged by its pings alone. That relay has no member and no sibling, so `next` drops all that it gets as unroutable, and it tells nobody. Its partner goes on choosing it, and the ranks' probes take the same way.
- The tester's idea for a fix: let a relay that reaches none of its siblings and members say so on its wide links, and rank it below the others there. A lone relay, and one whose domain has no node, must stay usable.
- Found by: the core tester (a model)

## The fix

The cause was as read. A relay that has heard no member and no sibling for 4 s says so in its advert, which now goes over every wide-area hop. Far relays use it only if all of that domain's say the same, and count a disruption, so that ranks send again. Home believes nothing else in a cloud's advert.

That flag has since been replaced: see [two relays that hear only each other](two-relays-that-hear-only-each-other-stop-the-job.md).

The health of the siblings alone was the first idea. With two relays both then look stranded. The health of members' hops would take 20 s, since a relay seldom pings them, but their own pings come every 1.5 s.
