# Balancing a burst

## The problem

On 243 machines a calm step took 2.2 s, of which half the nodes needed 1.3 and the last 2.0 ([the run](where-the-time-goes.md)). One node was last in 29 of the ocean's 40 steps. Its processor
took 1.2 times as long, and up to 18% of its time was stolen. It kept its 13 ranks beside idle spares, because [the rule for slow nodes](a-standing-offer.md#slow-nodes) asks for 1.8 times, and for a gain of 1.3.

Losses add to that. With no spare, a lost node's ranks make twelve others 8% slower. When the machine is back, the look at late nodes finds a gain below 10%, and leaves it idle.

## The options

| | |
|---|---|
| Lower the thresholds of the rule for slow nodes | Not built. At 1.4 it already had a false alarm in 20 of 50 hours, and it needs a spare for each slow node, where 176 nodes had dozens |
| Time each machine with a fixed computation, and plan by that | It is there, and nodes of one model get their median, because one reading varies more than they differ |
| Run the whole planner again every minute | Not built. It surveys and watches every rank, and takes its 8 s watch for the truth |
| **Move single ranks off the nodes that were last, from the clocks that the console reads anyway** | Chosen |

A crowded node need not be told from heavy ranks: either way it should have fewer. Only a node with a core for each thread must be, since all that can be done is to replace it.
There the evidence is what its ranks cost on their last node, against the mean rank, and the time for which they wanted a core and had none. A job that began on a slow processor has no such evidence, and stays.

The readings outlast moves, rollbacks and snapshots. A rule that began again with each epoch would seldom have a minute's worth.

## Telling noise from a lasting difference

Moves are chosen from the older half of 12 to 32 readings, and judged by the newer half: the job must have run 4% faster with them. The first guess was that this alone would do. It did not, since noise outlasts a reading.
The saving must also be a multiple of its standard error. These are the needless moves in ten simulated hours, where nodes' times vary by 19% and none differs for good:

| Multiple | 4 nodes of 12 ranks | 16 of 12 | 16 of 12 or 13 | 16 with a core for each rank |
|---|---|---|---|---|
| 0 | 15 | 36 | 126 | 0 |
| 3 | 13 | 22 | 54 | 0 |
| 5 | 0 | 6 | 12 | 0 |
| 8 | 0 | 0 | 0 | 0 |

Six was taken, and not eight, because real readings also cut steps in two, which the simulation leaves out. That was a guess.

## What it gains

All of this is the controller's own test, which plays 2,000 ranks on 88 + 88 nodes of two cores. A ninth of a step is the network's. It has not run on separate machines.

| Case | Result |
|---|---|
| One node is 1.2 times slower, or has a sixth stolen, or both | It keeps 10, 10 and 8 of its 12 ranks after one move, 48 s in. The step is then that of a job with no slow node |
| Nodes differ by 7% for good and 5% in passing; three seeds | 1.10, 1.10 and 1.07 times the steps over ten minutes, the first minute included, with one or two moves |
| A loss a minute for twenty minutes, with four waves of six; machines are back after three | Five moves. No node has over 12 ranks at the end |

The moves' own cost is not in these figures. Each takes a snapshot, unless it only replaces nodes.

## A spare takes a node's place

A drain or a rollback dealt a node's ranks to whichever nodes had the fewest, the spare among them. A node with few ranks is now likely to be slow, or to have heavy ones, so that would undo the balance at each notice or loss.
The spare now gets them all.

## A stretch that is the rank's own

A tester (a model) looked for moves without end. A rank whose threads often wait for one of them wants a core for longer than its work needs, just as on a node whose cores are stolen.
An idle node was taken to have the median stretch, so each new one looked better, and the evidence went with the old one.
A stretch that follows a rank to a second node now counts as that rank's. The price is one needless replacement, and that a rank which meets two slow nodes in a row is left to the rule for stragglers.
This was seen only in the controller's test.
