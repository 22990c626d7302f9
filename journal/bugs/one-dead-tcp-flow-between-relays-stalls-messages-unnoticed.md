# With UDP blocked, one TCP flow between two relays that goes dark stops messages, and nothing notices

- Status: open
- Test: `tests/bugs/operations/one-dead-tcp-flow-between-relays-stalls-messages-unnoticed`
- Rank: 1 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (one path of an ECMP group or bundle fails, or a firewall loses one flow's state)
- Promise: C8, C9, C12, B6
- Shows: packets of the one connection that carries a link's small messages are dropped. The link's other nine connections and the other eight links are healthy. Expected a delay of seconds. No message arrives any more, for the 300 s that I waited, while `status` shows 9/9 links up. TCP itself gives up after about 15 minutes.
- Repeats: 3 of 3; the control (no packet dropped) is right 3 of 3.
- The tester's cause: crates/net/forward/src/forwarder/watching.rs:55 and crates/net/transport/src/tcp.rs:100 (read). A link's pings travel only on its control connection, and wide-area connections alone have no `TCP_USER_TIMEOUT`. The ranks' probes take the same dead connection.
- The tester's idea for a fix: give stripes a user time-out, or ping each lane's connection, and end the hop when one is silent. A dead bulk stripe holds back all later chunks in the same way (crates/net/mesh/src/carrier/stripes.rs, `Arrivals`).
- Found by: the stress tester (a model)
