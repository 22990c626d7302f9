# One relay with a lossy wide-area link holds every step up for seconds, where a dead one costs nothing

- Status: fixed
- Test: `tests/bugs/mpi/network/one-lossy-relay-stalls-messages-for-seconds`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (one gateway's outer link loses 20% of its packets or more)
- Promise: C9 (the old manual's `network.md`, Routes: a relay that is "alive but very slow" delays no frame by more than 0.5 s), B10
- Shows: east-relay-0 drops half of what comes from the wide area, and the other two relays are healthy. Steps that exchange 100 kB took about 0.1 s, and now take 4 to 6 s each for as long as the fault lasts. With 200 kB, every large step took 1 s at 20% loss and 2 s at 30%; at 10% none was slow. Messages of 8 bytes are not held up. If that relay drops everything, the others take over. The rule drops whole offloaded batches, so the loss is in bursts.
- Repeats: 3 of 3 at 50%; the control is right.
- The tester's cause: crates/net/forward/src/routes.rs, `next`, keeps ranks' chunks on the partner's link while its health is good, and health comes from pings alone, which parity carries past the bulk queue (read). The link's rate falls to its floor.
- The tester's idea for a fix: count a link whose bulk queue is late, while its siblings' are not, as slow.
- Found by: the core tester (a model)

## The fix

The cause was as read. The link counts what its reports say was lost, over spans of at least 0.75 s and 40 datagrams (`link/src/heavy_loss.rs`). Two spans in a row above 15%, the most that parity and the rate take for chance, make its hop `Lossy`: a worth between `Good` and `Indirect` that routes and adverts use as they use any other. If all links are lossy they are equal, and nothing changes. One span under 5% ends it.

| Loss at one relay | Steps in 20 s | The longest |
|---|---|---|
| 20% | 351 | 0.05 s |
| 30% | 346 | 0.05 s |
| 50% | 351 | 0.05 s |

Not taken:

- The tester's idea, a late bulk queue. One step's 100 kB is inside the link before the outbox shows a queue, and a move makes every queue late.
- The rate controller's estimate of loss. It is capped at 15% and learns only from times with no queue, on purpose.
- Calling the hop `Suspect`. It would tie with a paused relay, and each change would make all ranks send again.

It costs nothing while no link is lossy. Links on TCP, and what a link holds when it is found out, have [their own page](one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked.md).
