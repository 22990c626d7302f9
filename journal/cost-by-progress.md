# What a snapshot or a fault costs, by the job's progress

## The problem

On [243 machines](where-the-time-goes.md) a snapshot cost the job 9.7 s, and `report` gave 6.0. Most of the cost came after the ranks ran again. The log's times also err the other way: they count staging,
in which ranks run, and the wait for the mark, in which [they may](releasing-ranks-early.md). The period rested on the same times.

## The options

| Measure | Verdict |
|---|---|
| Better weights for the log's steps | The right weight is 0 on a node with an idle core, and over 1 on one with none |
| The ranks' time outside MPI | It runs on while a rank is frozen or has no core. Their processor time includes spinning |
| **The sends and collective calls of 16 ranks, against their calm rate** | Chosen. The console read them already. They are in the images, so a rollback takes them back, and undone work needs no rule of its own |

Readings divide time into spans. One is calm if no snapshot, resize, rollback or cut touched it. Any other has lost its length, less its calls at the rate of the last 24 calm spans.

- No reading is taken as a snapshot begins, since a frozen rank answers late. The span begins at the last calm reading.
- A resize may change the speed, so its span is divided at the first reading of the new epoch. A spare in a lost node's place keeps the calm spans, or short epochs would have none.
- Ranks wait for a dead node before the log knows of it. At a rollback, the last calm spans with under 75% of the speed go to it.
- Calls come in bursts, so a span is off by up to a step. The scatter of the calm spans gives that error, and the result is weighed against the log's figure by it. A model whose steps take minutes thus gets the log's figure.

The period takes the mean of the last 16 snapshots that had a span to themselves, weighed against the old guess in the same way. It counts for at least a tenth of the guess, and at most the snapshot's length.

## Figures

`recovery::pace::lost_time`, three runs side by side, of a development build on a machine that was loaded twice over, before ranks ran ahead of the mark. Five ranks of 2 MB had a link of 100 ms. The clock watched rank 0's file. Times are in seconds.

| | The clock | `report` | The log's times |
|---|---|---|---|
| Three snapshots | 1.39, 1.39, 1.52 | 1.36, 1.34, 1.40 | 5.52, 5.50, 5.54 |
| A move of one rank | 2.48, 2.65, 2.54 | **1.37, 1.50, 1.50** | 3.32, 4.03, 4.02 |
| A notice | 1.75, 1.37, 1.58 | 1.74, 1.21, 1.61 | 1.69, 2.25, 1.63 |
| A loss | 19.45, 21.33, 19.40 | 20.53, 22.42, 20.49 | 25.44, 28.08, 26.16 |

The sums agree within 1%. **The move misses the aim of 15%**, by 1.1 s each time. Our guess is that the moved rank's first steps are slow after the log is calm again. They would then lower the calm rate, which would also explain the loss's excess. That was not traced.

In [the simulator](the-period.md#learning-sooner), a cost that is taken for twice its size loses 2 to 6 points of a burst's speed among losses. One that is taken for half loses 1 to 2 in a calm. The measured cost's own gain on a lab was not timed.

## What it cannot see

- Whatever slows the job all the time counts as its speed. That included a refresh of home's copy, which [now has a price](pricing-the-lower-levels.md).
- With no calm between snapshots, as with a short `--snapshots` on slow disks, there is no rate, and the log's figure stands.
