# With UDP blocked, one TCP flow between two relays that goes dark stops messages, and nothing notices

- Status: fixed
- Test: `tests/bugs/mpi/network/one-dead-tcp-flow-between-relays-stalls-messages-unnoticed`
- Rank: 1 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (one path of an ECMP group or bundle fails, or a firewall loses one flow's state)
- Promise: C8, C9, C12, B6
- Shows: packets of the one connection that carries a link's small messages are dropped. The link's other nine connections and the other eight links are healthy. Expected a delay of seconds. No message arrives any more, for the 300 s that I waited, while `status` shows 9/9 links up. TCP itself gives up after about 15 minutes.
- Repeats: 3 of 3; the control (no packet dropped) is right 3 of 3.
- The tester's cause: crates/net/forward/src/forwarder/watching.rs:55 and crates/net/transport/src/tcp.rs:100 (read). A link's pings travel only on its control connection, and wide-area connections alone have no `TCP_USER_TIMEOUT`. The ranks' probes take the same dead connection.
- The tester's idea for a fix: give stripes a user time-out, or ping each lane's connection, and end the hop when one is silent. A dead bulk stripe holds back all later chunks in the same way (crates/net/mesh/src/carrier/stripes.rs, `Arrivals`).
- Found by: the stress tester (a model)

## The fix

The cause was as read. Every wide-area connection has a `TCP_USER_TIMEOUT` of 12 s, and one that ends takes its link along, which is dialled again from new ports. A ping on each connection would notice sooner, but waits behind seconds of bulk data on a slow link and would then end healthy ones. The 3 s of local connections is under five retransmissions at 160 ms. It costs a stall of 12 s when it happens.
