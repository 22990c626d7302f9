# Our congestion controller, or quinn's

## The problem

The link's controller is 600 lines of our own, and parity had never been tried over a standard one. It also had a state from which it did not return: when
loss stepped from 0 to 3%, a link that carried 1,437 Mbit/s fell to 6 and stayed there.

## Parity over quinn's controllers

The commit "Try the link's parity over quinn's own congestion controllers" leaves pacing and the window to quinn, with an acknowledgement every 10 packets or 4 ms.
These are single runs of `bench/relays` on a development build, at 60 ms and 0.1% loss, while other work kept most of the machine's 32 cores busy.

| Case | Ours | BBR | Cubic |
|---|---|---|---|
| `light`: p99 of 20,000 messages a second, ms | 37 | 35 | 3,400; it carried 45% |
| `bulk-1g`: Gbit/s | 0.87 | 0.87 | 0.02 |
| The p99 of small messages beside it, ms | 45 | 637 | 2,950 |
| Packets that overflowed the queue | 1.6% | 49% | 0 |
| `shallow`: Gbit/s, p99, overflow | 0.37, 96, 4.8% | 0.68, 555, 51% | 0.02, 2,360, 0.1% |
| `overload`: M messages a second, and wide-area bytes a byte | 0.72, 1.17 | 0.68, 2.16 | 0.016, 1.19 |

Cubic takes each chance loss for congestion, whatever parity has rebuilt. quinn's BBR keeps two round trips in flight and paces by that window, so it overflows any queue
shorter than a round trip. It wins one cell: on a 2 ms queue and a crowded machine ours is cut by the bursts that stalled threads make. Ours stays, and each of its numbers now has a
name and a reason in `congestion/tuning.rs`.

The comparison was not made in the link's model. quinn's controllers take a round-trip estimator that only a whole connection can make.

## States with no way back

The model now has spells: for some seconds the path has another rate or loss. Nineteen of 32 such settings failed at first.

| Setting, at 500 Mbit/s | Share of the path before | After |
|---|---|---|
| Loss steps from 0 to 3%, with 2 ms of jitter, one and three links | 9%, 6% | 85%, 82% |
| To 8% | 0 to 1% | 72 to 79% |
| Five seconds after a spell of 5% or 30% loss | 1 to 17% | 75 to 92% |
| After a spell at 10 Mbit/s, on a 2 ms queue | 1% | 72% |

There were two causes.

1. **Each cut brought the next.** Loss above the estimate is congestion, and the estimate learns by the datagram, so the slower the link, the slower it learnt. A bottleneck loses a
   smaller share after a cut, and a lossy path the same share. A streak of cuts that leaves the share unchanged is now undone, and the share is adopted (`streak.rs`).
2. **Rests outlived their cause.** They leave room for TCP, and grow to seconds. A link that has under a tenth of its best rate now takes only the shortest.

The first version took any lasting loss over 0.5% for such a streak. Three links on a 0.5 ms queue at 1% loss then undid real cuts, and small messages' p99 went from 2 to 52 ms. The loss must now
be twice the known share as well. Cubic's share beside the links did not change.

## One that remains

1,024 ranks on 512 lab nodes sent only 300 messages a second each, on a machine with 850 to 1,000 runnable threads for its 32 cores. Messages that crossed came 13 s late at the median, and those within a domain 0.5 s.
Three seconds in, one relay's six links each held 3 to 4 s of queue, five of them about 1 MB, and sent 125 to 320 KB a second. The controller's floor is 250, or 125 while it drains. Five seconds later they sent 350 to 990.

Our reading is that the starved delay line looked like a standing queue again and again. The controller's own trace was not taken. With 128 ranks on four crowded cores the links kept up.
It may be why a first run on 512 separate machines did not end in 35 s. The model needs a path whose delay jumps by hundreds of milliseconds whatever is sent.
