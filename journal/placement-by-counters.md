# Placement from counters, not from traces or measured waits

## The problem

`grow` must tell, from a job that runs at home, which pairs of ranks a 60 ms link would hurt. Message counts
are not enough. The example model's coupling (one 8 KB exchange a step, used a step later) costs nothing across
a link, while the same exchange used at once costs a round trip a step. In the planner's tests, at 100 ms of
work a step, that is a gain of 4.0 against 2.5 from the same counts and bytes.

## Options

Only the last was built. The first two were rejected by reasoning.

| Option | Why not |
|---|---|
| Measure how long each rank waits for each peer, or how early messages arrive | At home four ranks share a core, so most waiting is for the scheduler. A message of an unlagged halo can arrive a whole step early only because its sender ran first. That is the situation in which `grow` is used |
| Record a trace of events, and replay it under each placement | An earlier study found 422 reductions and 4,900 sends a rank in one step of a real ocean model. A few steps of that on 10,000 ranks are over 100 million events, to be fetched and replayed in a second |
| **Count events, and sum the work clock at each** | Two sums for each peer and kind of event |

The sums give the number of messages that are sent and not yet used, averaged over a rank's own work. By
Little's law, that is the lag of the exchange in steps. A skew between two ranks adds to one direction what it
takes from the other, so the sum over both directions depends on the program's logic and not on the scheduler.
The same sum for sends that are posted and not yet collected says how much work would hide a confirmation.

## What changed on the way

- The first interface counted *blocking* sends. That misses an `MPI_Isend` that is waited for at once, so it
  became the time for which sends are left outstanding, which covers both.
- Stamping every event would read the clock three times a message. Counts must run from the start, since the
  lag is their difference, but stamps matter only between two readings. So a rank stamps only for 30 s after it
  is asked.
- Work was first taken to be processor time. If something else has half of a node's core, the job then seems half
  idle, and the forecast gain falls from 4 to 1.6. Ranks now also report how long they were ready to run, and
  work is scaled by that.

## The search

A general graph partitioner balances a cut, but here one tight edge that is cut costs more than all loose ones
together, and domains have fixed, unequal sizes. So the planner joins ranks above a threshold, packs the clusters
by bisection on the busiest node's time, and tries six thresholds. The forecast picks among them. Playing and
planning 10,000 ranks with halos on 3,512 nodes took 0.09 s in a development build, so nothing cleverer was tried.

`grow` refuses below a forecast gain of 1.1, because the forecast's error is of that order. A `shrink` that leaves one
domain does not watch the job at all: no tie can be cut, and a spot instance's warning leaves no time to spare.
