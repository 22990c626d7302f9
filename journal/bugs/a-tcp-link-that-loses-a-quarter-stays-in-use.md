# Where UDP is blocked, a link that loses a quarter of its packets stays in use beside healthy ones

- Status: fixed
- Test: `tests/bugs/mpi/network/a-tcp-link-that-loses-a-quarter-stays-in-use`
- Rank: 3 (model-labelled)
- Found by: a tester (a model), as the milder case of [one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked](one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked.md)
- Shows: one of east's three relays loses 25% of what comes from the wide area, and the job runs at a fifth of its speed or less for as long as that lasts.

## The fix

Only the QUIC carrier judged loss. Each of a link's TCP connections adds its segments and retransmissions, from `TCP_INFO`, to one tally (`mesh/src/carrier/loss.rs`), and the same `HeavyLoss` judges that.
The tally belongs to the link and not to the hop, so that a link which is dialled again is not taken for healthy. QUIC clears it when it takes over.

| Loss | Steps in 20 s, before | After | The longest, before | After |
|---|---|---|---|---|
| 25% | 61, 39 | 267, 271 | 1.3, 2.0 s | 0.22, 0.35 s |
| 50% | 114, 27, 32 | 71, 160, 205 | 3.4, 9.6, 12.4 s | 18.2, 2.4, 9.6 s |

So it does not end the stalls at 50%, which took more. It costs four `getsockopt` calls a second for each of a link's ten connections, and none on QUIC.
