# While a link's delay keeps climbing and falling back, its rate sinks to the floor and messages come 20 s late

- Status: fixed
- Test: `tests/bugs/mpi/network/link-collapses-while-its-delay-jumps`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (another flow fills a deep queue on the path, again and again)
- Promise: B10, B11
- Shows: two pairs send 64 Mbit/s over a link of 10 Gbit/s with no loss. Its round trip climbs from 60 to 240 ms about twice a second. Expected at most about 150 ms, as at a steady 240 ms. Delivery falls to 64 to 125 messages a second of 4,000, and they are 19 to 23 s late. It recovers within two seconds once the delay is steady.
- Repeats: 3 of 3; the control (a steady 240 ms) is right 3 of 3. Random jumps over 60 to 260 ms did it too; jumps within 30 to 80 ms did not.
- The tester's cause: crates/net/link/src/congestion/mod.rs, `cut_for_queue` and `report` (read). Each fall of the delay reads as a queue that has answered the last cut and resets `cuts`, so `CUTS_MAX`, which gives up on another flow's queue and takes the rate back, is never reached. Each cut also restarts the slow phase of growth.
- The tester's idea for a fix: count cuts in vain by the rate given up, as `Streak` does for loss: if the delay is the same at a fraction of the rate, restore the rate.
- Found by: the stress tester (a model)

## The fix

The link's model got two such paths, a ramp and random jumps (`delay_that_comes_and_goes_by_itself_does_not_starve_the_link`). It was worse than reported: 15 of 18
settings had a p99 of 2.6 to 25 s, even with a swing of 30 ms. The cause was as read.

| Tried | Settings with a p99 over 1 s | The TCP flow's share, which must be 25% |
|---|---|---|
| The tester's idea: after six ever lower cuts, hold the rate at what was delivered | 6. Growth was still barred, so a backlog never cleared | Held |
| The same trigger, and allow for the delay's height as long as it swings | 5 | 0.4%: Cubic's sawtooth is a swing too |
| And end the allowance at a congestive loss | 5 | Held |
| A quicker trigger | 2 or 3 | 12 to 18% |
| Count only cuts between which the queue was low | 1 to 3 | 9 to 22%: our own drain lowers it |
| Count only cuts between which it fell *steeply* | 1 | Held |
| **The same, with no condition on the rate** | 0; the worst is 453 ms, on jumps of 400 | Held |

Tuning counts and shares only traded one failure for the other. What tells the two apart is physical: a queue that empties at 0.75 s a second has shown that the path
delivers four times what is sent, so no cut can help. With that, two of three constants could go. On the lab the script's worst delay went from 19 s to 151 ms.

The cost: on such a path the link may add a queue of its own of up to the swing's height.
