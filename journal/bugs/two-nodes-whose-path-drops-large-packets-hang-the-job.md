# Two nodes whose path drops large packets hang the job, though a relay could carry their messages

- Status: fixed
- Test: `tests/bugs/mpi/network/two-nodes-whose-path-drops-large-packets-hang-the-job`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a switch or tunnel inside a domain with a smaller MTU than its hosts, and no ICMP)
- Promise: M15, B2 (the old manual's `network.md`, Hops: two agents go "through a relay until then, and if that fails")
- Shows: home-0 drops packets of over 1,400 bytes from home-1. Both reach all relays. A message of 100,000 bytes never arrives, for the 40 s that I waited, and `status` shows nothing wrong. If the path drops every packet, the agents use a relay and the job runs. One relay with such an inner path stopped a job in the same way (1 of 1).
- Repeats: 3 of 3; the control is right.
- The tester's cause: crates/net/forward/src/forwarder/mod.rs, `establish` and `close` (read). The handshake is small and succeeds, which forgives the dial. The connection then dies of its user time-out, which does not count as a failure, so the next chunk dials it again.
- The tester's idea for a fix: count a direct connection that ends by time-out as a failed dial, so that the relays carry the pair meanwhile.
- Found by: the core tester (a model)

## The fix

The cause was as read. After the greetings of any connection inside a domain, each end sends 9,000 bytes, reads the other's, and confirms with one byte (`transport/src/full_size.rs`). On such a path the dial fails with "check the MTU of the path", and the ways round a failed dial apply. By hand, the same holds for one relay whose inner path drops large packets (2 of 2).

The tester's idea was not taken: each retry would carry traffic, and hold it up for 3 s, for as long as the fault lasts, and it would not cover relays. Padding the greetings alone was the second idea. The end that writes last then believes in a hop that the other has given up.

Links between domains are not probed. QUIC finds the MTU there, so a site whose wide area drops large TCP segments works, and a probe would have stopped it.

It costs 9 kB each way and one more round trip inside the domain for each connection.
