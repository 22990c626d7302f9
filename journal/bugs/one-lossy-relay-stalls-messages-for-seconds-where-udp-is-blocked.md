# Where UDP is blocked, one lossy relay still stalls messages for seconds

- Status: fixed
- Test: `tests/bugs/mpi/network/one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A slow relay delays no frame by more than 0.5 s, and links work with UDP blocked (the old manual's `network.md`, Routes). The fixed one-lossy-relay-stalls-messages-for-seconds comes back by another road.
- The tester's cause: only the QUIC carrier calls `set_lossy` (crates/net/mesh/src/carrier/quic/mod.rs). A TCP link is used again whenever a ping gets through (read).
- The tester's idea for a fix: judge a TCP link by the retransmissions in `TCP_INFO`, or hold a link back for longer each time that it turns slow.
- Shows: one of east's three relays loses half of what comes from the wide area. Steps of 0.06 s take up to 5 to 12 s, though two healthy relays are there. At 25% loss the job runs at an eighth of its speed. A relay that drops all packets over 1,000 bytes held a step for 12 s once. Nothing is lost.
- Repeats: 3 of 3 runs at 004ef4a; the control is right.
- Regression: no. The build before (f683c38) and the release 4d4e689 have it too.

## The fix

[Counting retransmissions](a-tcp-link-that-loses-a-quarter-stays-in-use.md) was not enough at 50% loss, for three reasons.

- A connection that backs off sends too little to be judged. One that two looks, 250 ms apart, find waiting after a time-out makes its link lossy at once.
- What the link held already was not sent again. Senders are told to repeat it when a link turns lossy, and when a good way returns after only a lossy one was left. That holds for QUIC too.
- What waited in the relay for that link held its senders' credit, and so kept them from the relay's healthy links. Where there is a good one, those packets are dropped (`Forwarder::relieve`).

The longest step from the moment of the fault, on a machine loaded four to six times over:

| Build | Runs | Seconds |
|---|---|---|
| Before | 5 | 0.6, 1.1, 1.9, 2.4, 5.1 |
| The first remedy, and repeating when a link turns lossy | 6 | 0.3, 0.5, 0.7, 0.8, 1.7, 11.0 |
| All of them | 14 | 0.4 to 0.5, and once 0.9 |

The last two changes were measured only together, so the part of the credit is read and not proved. Closing the link would do the same, but a domain's only link would then have to shake hands through the loss.
The script forgave one late step of any length, and missed one that was under way at its end. It now also fails for any step over 3 s.
