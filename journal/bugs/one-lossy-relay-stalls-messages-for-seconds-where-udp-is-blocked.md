# Where UDP is blocked, one lossy relay still stalls messages for seconds

- Status: open
- Test: `tests/bugs/messages/one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A slow relay delays no frame by more than 0.5 s, and links work with UDP blocked (docs/network.md, Routes). The fixed one-lossy-relay-stalls-messages-for-seconds comes back by another road.
- The tester's cause: only the QUIC carrier calls `set_lossy` (crates/net/mesh/src/carrier/quic/mod.rs). A TCP link is used again whenever a ping gets through (read).
- The tester's idea for a fix: judge a TCP link by the retransmissions in `TCP_INFO`, or hold a link back for longer each time that it turns slow.
- Shows: one of east's three relays loses half of what comes from the wide area. Steps of 0.06 s take up to 5 to 12 s, though two healthy relays are there. At 25% loss the job runs at an eighth of its speed. A relay that drops all packets over 1,000 bytes held a step for 12 s once. Nothing is lost.
- Repeats: 3 of 3 runs at 004ef4a; the control is right.
- Regression: no. The build before (f683c38) and the release 4d4e689 have it too.

## Still open

TCP links [are judged by their retransmissions](a-tcp-link-that-loses-a-quarter-stays-in-use.md), which mends 25% loss. At 50% the job takes more steps, but single ones still took up to 18 s.
The script is a weak witness: it was right in 5 of 6 runs with that change, and in 2 of 4 without, because it forgives one late step of any length.

Two causes are likely, and neither is proved. TCP backs off so far that 40 segments take many seconds to leave, so the verdict is late. And what a stripe already holds is not sent again by another link.
Next, try a verdict from `tcpi_backoff`, and have senders repeat what is unconfirmed when a link turns lossy. Closing the link would do that too, but a domain's only link would then have to shake hands through the loss.
