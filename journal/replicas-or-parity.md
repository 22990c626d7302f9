# Replicas or parity groups

A snapshot must outlive any two nodes. Replicas came first, since a holder of a whole image needs no code to give it back.

## Which parity

For a group of k + 2 nodes, in packed images for each rank:

| Scheme | Sent | Stored | Read to rebuild one rank |
|---|---|---|---|
| Replicas | 2 | 3 | 1, or none on a holder |
| Checks across the ranks' images, as in SCR and FTI | 2 | 1 + 2/k | k |
| **Each image cut into k shards and two checks** (built) | 1 + 1/k | 2 + 1/k | 1 |

Checks across images store least, but send as much as replicas, and no node can finish its check before k others have packed. The network is what snapshots wait for:
on one-core virtual machines with a tunnel of about 400 Mbit/s, 24 ranks of 500 MB took 30 s to be safe with replicas. So each image is coded by itself, with `reed-solomon-simd`. Its owner keeps it whole, which
stands for the first shard and lets every surviving rank restart from its own node. The second row is arithmetic, and was not built.

A group has at most six nodes. Eight would send 1.17 in place of 1.25, and make a fatal triple twice as likely. Clouds later got [wider groups with more checks](mass-loss.md).

## Measured

`bench/recovery --ranks 6 --rounds 2 --work 10`, with and without `--replicas`, in turn three times on an idle machine of 32 AMD EPYC virtual cores. The build is a release of `aa910a4`,
which packed snapshots at zstd's fast level. The lab has no rate limit inside a domain, which favours replicas.

| | Replicas | Parity |
|---|---|---|
| MB stored for each rank of 500 | 727 | 546 |
| Until safe, s | 2.60, 3.16; 2.42, 2.58; 3.06, 3.02 | 2.33, 2.34; 2.51, 2.20; 2.54, 2.57 |
| Work lost to a snapshot, s | 0.87 to 1.32 | 0.78 to 1.03 |
| From giving a node up until all ranks run, s | 1.45, 1.44, 1.33 | 1.41, 1.43, 1.63 |

We expected the rebuild to decide it for replicas. It hardly shows, since the other ranks' restores take nearly as long. A job takes about a hundred snapshots for each rollback, so parity is the default.

Replicas stay, as `registrar --snapshot-replicas`, for one reason. Of n nodes, n triples are fatal to replicas and up to 10 n to groups of six, and such a loss sends the job back to home's older copy.

## Home's copy

Home holds whole images, since a shard from each of five nodes would cross the link as 1.25 images. In a burst of six minutes on 1,000 machines it was never refreshed, which looked like a fault. It was the budget:
the move out took 92 s, so 5% of the link allows a refresh every half hour. Reading the rule did find one. Every resize counted as a transfer, so a run of drains inside a cloud could
put the refresh off for good. Only a move out of home counts now.
