# With UDP blocked, a path with a smaller MTU and no ICMP stops the job for good

- Status: fixed
- Test: `tests/bugs/mpi/network/a-tcp-link-never-finds-a-smaller-mtu`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: "The MTU is below 1500: Nothing, down to 1280: each link finds it" (the old manual's `deployment.md`, Networks), where firewalls admit only the gateway ports (the brief).
- The tester's cause: crates/net/transport/src/tcp.rs (read). TCP links leave the MTU to the kernel, which by default learns it only from ICMP. A link that is dialled again has the same segment size, and its pings are small enough to pass.
- The tester's idea for a fix: set `TCP_MAXSEG` for an MTU of 1280 on wide-area connections, always or after one has timed out. The same on inner hops may mend `two-nodes-whose-path-drops-large-packets-hang-the-job`.
The route between two domains changes to a tunnel with an MTU of 1400. The job makes no further step, and `status` shows 8 of 9 links up with no loss.
QUIC links (`UDP=1`) go on, and so do TCP links in the control, where the relays have `net.ipv4.tcp_mtu_probing=1`. The last release has it too.

## The fix

The cause was as read. A connection to another domain, or a command's to a relay's public address, asks for segments of 1,220 bytes, which binds both directions and fits any MTU from 1280 up.

Shrinking them only after a time-out was not taken: it is a guess, and each first try would stall the job for 12 s. `tcp_mtu_probing` is a setting of the whole machine.

By arithmetic, a link on TCP carries about 1% less at an MTU of 1500, in a fifth more packets. QUIC links are not touched.
