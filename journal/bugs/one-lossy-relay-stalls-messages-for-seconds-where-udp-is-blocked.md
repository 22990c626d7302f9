# Where UDP is blocked, one lossy relay still stalls messages for seconds

- Status: open
- Test: `tests/bugs/messages/one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A slow relay delays no frame by more than 0.5 s, and links work with UDP blocked (docs/network.md, Routes). The fixed one-lossy-relay-stalls-messages-for-seconds comes back by another road.
- The tester's cause: only the QUIC carrier calls `set_lossy` (crates/net/mesh/src/carrier/quic/mod.rs). A TCP link is used again whenever a ping gets through (read).
- The tester's idea for a fix: judge a TCP link by the retransmissions in `TCP_INFO`, or hold a link back for longer each time that it turns slow.
- Shows: one of east's three relays loses half of what comes from the wide area. Steps of 0.06 s take up to 5 to 12 s, though two healthy relays are there. At 25% loss the job runs at an eighth of its speed. A relay that drops all packets over 1,000 bytes held a step for 12 s once. Nothing is lost.
- Repeats: 3 of 3 runs at 24ba353; the control is right.
- Regression: no. The build before (f683c38) and the release 4d4e689 have it too.
