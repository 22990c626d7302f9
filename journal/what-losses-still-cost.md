# What losses still cost

The aim is 85% of a burst's speed with a node lost every minute. [The period](the-period.md) now follows the losses. Nothing else on this page is built.

## In the simulator

`cargo run --release -p causeway-sim --example burst` ran 1,500 cloud nodes and 500 at home for four hours, at `49c5b695`. The leader is real. A node's times are the lab's for 500 MB, scaled by size and not measured.

| Ranks; mean time between losses | Kept | Undone | In snapshots | In recoveries |
|---|---|---|---|---|
| 2 GB; 60 s, with a fixed period of 500 s | 0.3% | 78.6% | 3.5% | 17.6% |
| 2 GB; 60 s | 37.3% | 35.1% | 10.0% | 17.6% |
| The same, with seed 1 | 52.3% | 22.2% | 9.7% | 15.8% |
| 2 GB; 600 s | 83.7% | 8.6% | 4.8% | 2.9% |
| 200 MB; 60 s | 79.7% | 7.1% | 4.0% | 9.1% |

Seed 0 went back to home's copy once, which is most of the difference between the seeds. Its parity groups had six nodes.

## The wait for a silent node

It is 4.5 s, of the 6.5 until the ranks run. The plan is to shorten it only where that pays:

- The log's pace gets a third number, a hundredth of the time between losses, within 0.75 and 3.5 s. A calm job keeps its long wait, since a needless rollback would cost it half of a long period.
- A node beats four times a second while all its jobs have a short wait. A relay reports the threshold that it used, so that the leader can still give the whole time-out to a node that no snapshot covers.
- A relay waits twice as long as any silence from which a node has lately come back. Otherwise a needless loss would shorten the wait, and cause the next.
- A relay that has itself just missed the leader uses the long wait.

That would give a node up about 1.2 s after its death. A spare that fetched meanwhile would then gain under half a second. A small job's first loss would still wait 4.5 s.

## A snapshot's cost

Packing 500 MB takes about 0.55 s of a core at [the measured rates](what-a-snapshot-costs.md#coding), and the copy 0.1 to 0.2. A rank that has its node's only core pays for those, and for coding, sending and hashing.
So 0.25 s needs an idle core, or an image of only the pages that changed. First to try, by a profile: the fast level of packing, hashing the owner's image as it is written, and sending shards while it is packed.
