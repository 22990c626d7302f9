# One relay with a lossy wide-area link holds every step up for seconds, where a dead one costs nothing

- Status: open
- Test: `tests/bugs/messages/one-lossy-relay-stalls-messages-for-seconds`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (one gateway's outer link loses 20% of its packets or more)
- Promise: C9 (docs/network.md, Routes: a relay that is "alive but very slow" delays no frame by more than 0.5 s), B10
- Shows: east-relay-0 drops half of what comes from the wide area, and the other two relays are healthy. Steps that exchange 100 kB took about 0.1 s, and now take 4 to 6 s each for as long as the fault lasts. With 200 kB, every large step took 1 s at 20% loss and 2 s at 30%; at 10% none was slow. Messages of 8 bytes are not held up. If that relay drops everything, the others take over. The rule drops whole offloaded batches, so the loss is in bursts.
- Repeats: 3 of 3 at 50%; the control is right.
- The tester's cause: crates/net/forward/src/routes.rs, `next`, keeps ranks' chunks on the partner's link while its health is good, and health comes from pings alone, which parity carries past the bulk queue (read). The link's rate falls to its floor.
- The tester's idea for a fix: count a link whose bulk queue is late, while its siblings' are not, as slow.
- Found by: the core tester (a model)
