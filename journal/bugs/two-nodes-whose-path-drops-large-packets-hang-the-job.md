# Two nodes whose path drops large packets hang the job, though a relay could carry their messages

- Status: open
- Test: `tests/bugs/messages/two-nodes-whose-path-drops-large-packets-hang-the-job`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a switch or tunnel inside a domain with a smaller MTU than its hosts, and no ICMP)
- Promise: M15, B2 (docs/network.md, Hops: two agents go "through a relay until then, and if that fails")
- Shows: home-0 drops packets of over 1,400 bytes from home-1. Both reach all relays. A message of 100,000 bytes never arrives, for the 40 s that I waited, and `status` shows nothing wrong. If the path drops every packet, the agents use a relay and the job runs. One relay with such an inner path stopped a job in the same way (1 of 1).
- Repeats: 3 of 3; the control is right.
- The tester's cause: crates/net/forward/src/forwarder/mod.rs, `establish` and `close` (read). The handshake is small and succeeds, which forgives the dial. The connection then dies of its user time-out, which does not count as a failure, so the next chunk dials it again.
- The tester's idea for a fix: count a direct connection that ends by time-out as a failed dial, so that the relays carry the pair meanwhile.
- Found by: the core tester (a model)
