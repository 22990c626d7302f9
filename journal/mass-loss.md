# Losing a third of a cloud

## The problem

Each image was coded over six neighbours, and outlived any two. A third of a cloud sent the job back to home's copy in five runs of five, and that copy can be hours old.
The aim was to lose at most two periods of work.

## Wider codes, or a fresher copy at home

Both were built. `bench/redundancy --megabytes 10 --mbit 300 --seconds 100` ran each once, with a development build on four cores of an overloaded machine: 15 cloud nodes, a snapshot
every 10 s, and then five nodes paused. The prices are `report`'s, at 0.05 a node-hour and 0.09 a GB.

| | Wide groups (the default) | Every snapshot home (`--snapshots-at-home`) |
|---|---|---|
| Snapshots in 100 s | 9 | 9 |
| MB that left the cloud | 274, with home's usual copy | 1,687 |
| Price an hour, of which the nodes are 0.75 | 1.63 | 6.17 |
| Time that the loss undid, its detection included | 8.5 s | 33.3 s |
| Calls a second before it | 2,881 | 2,316 |

Home's copy is later by its own crossing. The leader also waits the whole node time-out before it falls back to it, and the lost ranks must cross again.

By arithmetic, for 1,500 nodes with a coded image of 250 MB each, and 20 Gbit/s: one copy is 375 GB, takes 150 s and costs 34. Sent without a break it is 150 to 300 s old, which is
15 to 30 periods, and costs 810 an hour beside 75 for the nodes. No schedule meets the aim.

The sum that sets the period says the same. A copy's price buys 27 minutes of those nodes, so with a mass loss every four hours the best period is `sqrt(2 × 27 × 240)`, about 110 minutes.
The old rule of 5% of the link gives 50, and the sum is flat there. It was kept for the loss of a whole cloud, since the leader knows no prices. It has since [become a quarter](homes-copy.md).

## Which code

`reed-solomon-simd` already takes any number of checks. A snapshot is lost with its unluckiest group, so groups no longer overlap: 750 nodes have 24 chances to fail, where a sliding window has 750.
The leader takes the cheapest groups for which the chance that a random third is fatal is at most 1%. The last column is from 1,000 seeded draws.

| Nodes | Images | Groups, data shards | Images sent for each rank | Fatal draws |
|---|---|---|---|---|
| 14 | 256 MB | 1, 9 | 1.44 | 0 |
| 32 | 256 MB | 1, 21 | 1.48 | 0 |
| 240 | 256 MB | 8, 12 | 2.42 | 1 |
| 750 | 256 MB | 24, 12 | 2.52 | 6 |
| 14 | 1 MB | 2, 2 | 3.00 | 0 |
| 750 | 1 MB | 68, 2 | 5.01 | 11 |

Groups of six sent 1.25. So a large cloud now sends twice the bytes inside itself, which delays the moment at which a snapshot is safe. That cost was not timed at scale.

A shard costs a stream, a label and syncs whatever its size, so small images get few large shards. That cost was set at 1 MB by estimate, and has since been [measured](tracing-the-proof.md#10000-ranks). Groups of 64 would send about 2.0, with twice the streams.
Nodes are dealt by the hash of their names, so a rack or a zone falls on the groups as a random draw does.

Wide groups needed two changes first. The owner had read and coded the whole image for each shard, and now codes all checks once. A rebuild had asked one holder after another, and now asks them together.
