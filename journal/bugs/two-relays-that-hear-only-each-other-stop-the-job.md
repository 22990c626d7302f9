# Two relays that lose their domain's network and still hear each other stop the job for as long as that lasts

- Status: fixed
- Test: `tests/bugs/mpi/network/two-relays-that-hear-only-each-other-stop-the-job`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: "Losing or pausing any or all of a domain's relays only delays"; "A relay loses its own domain's network only: it tells the far relays, which use the others while there are any" (the old manual's `network.md`, Routes).
- The tester's cause: crates/net/forward/src/forwarder/watching.rs, `judge_own_domain` (read). A relay is stranded only if it hears nobody at all. One sibling or one node is enough to pass for healthy, so the far relays keep choosing it, and it drops what it cannot route.
- The tester's idea for a fix: judge by what cannot be delivered. Let a relay say how many members it reaches, itself or through siblings, and prefer the far relays that reach most. Or hand an unroutable packet back, so that the far relay tries another.
This is `a-relay-that-loses-its-inner-network-stops-the-job-for-good` by another road. With three relays on two switches, one switch has two. When its uplink
fails, the job makes no step, a `join` neither ends nor is refused in 12 s, and `status` shows 3 of 3 relays and 9/9 links up. The third relay reaches every node.
`FAULT=rack` shows the same with one relay that keeps one node of its own rack. In the control the two relays are wholly deaf, and the job goes on.
The last release has it too.

## The fix

The cause was as read, and the flag that a relay "hears nobody" is gone. A relay that gets a packet from a member or a far relay, for a host of its domain to which it has no hop, says so once on that hop, and says so again when the host connects (`forward/src/forwarder/absences.rs`). The sender then takes another relay for that host, if one has not said the same. That is exact for any shape of partition, and covers traffic inside a domain too. Both forms of the script are right.

Not taken: advertising how many members a relay reaches. With one relay dead the other two must be compared, their counts differ all through a join storm, and all traffic would swing to one. It would also miss a relay that keeps most nodes.

The signal counts no disruption, so the ranks send again by their own timers. Otherwise each node that is switched off would make all ranks ask after all their messages. A hop remembers at most 4,096 hosts. It costs one look into an empty set for each routed packet.
