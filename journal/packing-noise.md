# Noise and tolerance in the packer

## The problem

At 2,000 ranks a plan used 156 of 176 nodes, with 14 ranks on 72 of them and one rank on one. With at most 12 on any, the job was 1.25 times as fast ([the run](where-the-time-goes.md)).

## The cause

The placement crate's test plays that job: two components of 1,000 equal ranks, 88 nodes of two cores in each cloud, and a watch that is off by up to 8% a rank and 27% a node.
Three things add up. A rank that seems light is raised to the typical one, but one that seems heavy stays so. The tightest limit that is found from those is then raised by 6%. And each node is filled to that limit before the next is begun, which leaves the last nodes empty.
The 6% are there so that ranks do not move, and nodes are not rented, for a difference that is noise. They were also given to ranks that move in any case.

| Seed | Before: nodes used, fewest and most ranks | After |
|---|---|---|
| 1 | 161, 1 to 13 | 173, 10 to 12 |
| 2 | 170, 5 to 12 | 170, 10 to 12 |
| 3, one component 5% lighter | 163, 3 to 13 | 174, 10 to 12 |
| 4, 10% lighter | 162, 1 to 13 | 173, 10 to 12 |

The test reached 13, and not the real run's 14. The mended packer has not been run on real machines.

## The options

| | |
|---|---|
| No tolerance | Not built. Five equal ranks would take four one-core nodes where three are as fast |
| Pack ranks within 30% of each other as equal | Not built. It would ignore real imbalance, such as land and sea, and neighbours in rank order share nodes |
| Offer both packings, and let the forecast choose | Not built. It judges by the same noisy work, sees under 6% between them, and takes the cheaper |
| **Drop the tolerance for movers if that takes over 5% of the ranks off the fullest node** | Chosen. A count has no noise |

Movers are then also levelled over the nodes that they got, which costs nothing. The two steps were measured only together. Planning 10,000 ranks, with the playing of their program, takes 0.3 s.
