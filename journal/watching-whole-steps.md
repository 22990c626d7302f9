# Watching whole steps

## The problem

At 2,000 ranks `grow` kept 499 ocean ranks at home, and put the others on 168 cloud nodes ([the run](the-proof-at-scale.md)). Both components then crossed a link, and a quiet step took 1.96 s.
With the ocean in one cloud and the atmosphere in the other, on 176 nodes for 224, it took 1.76. The plan also moved 374 ranks within home, and left east no spare while five of west's nodes were unused.

## The cause

The run had left each rank's clock readings for each step. We played those at home through real profilers, with the model's sends and reductions put where the clocks say, and planned from that.
A watch from second 53.5 to 61.5, about when `grow` ran, gave the real plan again: 499 ranks at home, and a forecast of 3.14.

| Watch | Forecast for the split | For whole components | Chosen |
|---|---|---|---|
| 8 s, from 53.5 | 3.14 | 3.05 | The split |
| 8 s, from 42 | 2.17 | 2.53 | Whole |
| 28 s, from 30 | 2.49 | 2.77 | Whole |

So the search had found the right plan, and with a long watch the cost model puts it 11% ahead, as it really was. Two other things went wrong.

- **The watch was 1.4 steps long.** A step at home took 5.6 s, with all of its halos and reductions in 0.4 s. The watch caught one such burst and 1.3 steps' work, where it might as well have caught two.
  It knew that it had not seen the job repeat itself, but gave up after 8 s regardless. It went on for a minute only if it had seen no message at all.
- **Between plans within 5% of each other, the one that moved fewer bytes won.** That is always the one that keeps ranks at home, and so parts them. The bytes' time is already in the forecast.

The 374 moves within home followed from the split: ranks 0 to 498 had been on 14 nodes, and were spread over 56 in their order. They go with it.

## The options

Each row counts the watches that split the ocean, of those that begin a second apart in the recorded steps. Rank 0 is charged two round trips a step for its files.

| | Split | The watch lasts, s |
|---|---|---|
| As it was | 21 of 47 | 8 |
| Among equally fast plans, take the one that waits less for the network | 4 of 47 | 8 |
| Watch for four lulls | 3 of 27 | 20 to 24 |
| Watch for six lulls | 3 of 27 | 36 |
| Both, with three lulls | 0 of 27 | 15 to 18 |
| **Both, with four** | 0 of 27 | 20 to 24 |
| Both, with six | 0 of 27 | 36 |

A *lull* is a spell in which a rank meets no other, which the readings show by a count that stands still. The watch takes the longest that a tenth of the ranks have, and lasts a minute at most.
It leaves out ranks that meet too seldom for a link to matter. A job with steps under a second is watched about as long as before.
The price here is 16 s more at home, with the rented nodes idle. None of this has run on separate machines.

| Not built | |
|---|---|
| Watch until everything has been seen four times | One rare gather would cost a minute. And a model with twenty reductions in a burst would still pass for steady after one step |
| Charge each wait as if one more had been seen | Eight reductions in one burst are one sample, not eight |
| Correct the watch by the counts of the rank's whole life | They include its start, and its processor time begins again with each move |
| Charge a link more than its round trip | The model was not wrong: it gave the ocean 0.4 s for the link, and that is what its halos and reductions grew by |

## Spares

The packer fills the nearest cloud first, and spares were whatever it left over. `grow` now plans a second time without the usual number of spares in each cloud that the first plan uses.
It takes that plan if the forecast is within 5%, no node gets over 5% more ranks for its cores, and the job waits no more for the network.

Of the 27 watches, 11 ended with spares in both clouds. In the others a cloud had too few, since its component seemed heavier, and three nodes fewer would have put a thirteenth rank on some.
All but one of those began in the job's first 25 s, when the atmosphere was still gaining a step on the ocean.

## Wrong guesses

- We first blamed the cost model, for missing a blocking exchange's round trip or the slowest of many crossing pairs. It has the first, and did not need the second.
- The replay at first read the ranks only at a watch's two ends. A profiler stops counting 30 s after a reading, so longer watches lost their reductions, and seemed to show a second fault.
