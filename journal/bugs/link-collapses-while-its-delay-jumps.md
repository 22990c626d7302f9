# While a link's delay keeps climbing and falling back, its rate sinks to the floor and messages come 20 s late

- Status: open
- Test: `tests/bugs/operations/link-collapses-while-its-delay-jumps`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (another flow fills a deep queue on the path, again and again)
- Promise: B10, B11
- Shows: two pairs send 64 Mbit/s over a link of 10 Gbit/s with no loss. Its round trip climbs from 60 to 240 ms about twice a second. Expected at most about 150 ms, as at a steady 240 ms. Delivery falls to 64 to 125 messages a second of 4,000, and they are 19 to 23 s late. It recovers within two seconds once the delay is steady.
- Repeats: 3 of 3; the control (a steady 240 ms) is right 3 of 3. Random jumps over 60 to 260 ms did it too; jumps within 30 to 80 ms did not.
- The tester's cause: crates/net/link/src/congestion/mod.rs, `cut_for_queue` and `report` (read). Each fall of the delay reads as a queue that has answered the last cut and resets `cuts`, so `CUTS_MAX`, which gives up on another flow's queue and takes the rate back, is never reached. Each cut also restarts the slow phase of growth.
- The tester's idea for a fix: count cuts in vain by the rate given up, as `Streak` does for loss: if the delay is the same at a fraction of the rate, restore the rate.
- Found by: the stress tester (a model)
