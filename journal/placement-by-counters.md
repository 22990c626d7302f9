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

- A loop of `MPI_Test` looked like work. Time between two empty polls now counts as waiting if it is under 2 µs, so a program that
  does real work between polls still looks busy. The clock is read only while a planner watches.
- One-sided accesses were not counted, so a program that exchanged halos through windows looked free to split. They have a counter of
  their own: adding them to the sends would have upset the lag, which needs every send matched by a receive.
- A watch of 8 s can fall wholly inside the compute phase of a long step. It then shows no ties, and the planner would part the very
  ranks that must stay together. Ranks now count their meetings from the start, and if those that usually meet have not, the watch goes on.

## Nodes that differ in speed

Playing the example model with 2,000 ranks of equal work, on home nodes whose speeds differ by up to 20% either way, showed that the
packer believed its measurements too well. Ranks from fast nodes looked light, and were crowded together.

| Nodes at home, east, west | Most ranks on a node, as measured | With light ranks raised | Even |
|---|---|---|---|
| 25, 37, 38 | 26 | 22 | 20 |
| 60, 90, 90 | 11 | 9 | 9 |
| 250, 375, 375 (home left idle) | 4 | 3 | 3 |

A rank's speed and its node's cannot be told apart, since neighbours in rank order share a node. Giving all alike ranks their mean would
ignore a real imbalance. So only the light ones are raised, to the median of those within 30%, which is right under either reading.

## What is not known beforehand

**A link's rate.** The relays' highest rate is only a lower bound, so 1 Gbit/s was assumed if that was more. On a slower link a hopeless
deadline was accepted, and on a faster one a good deadline was refused. A probe would settle it, but would put up to a gigabyte on a metered
link for a dry run. The relays now say whether a link has ever had a backlog for a second, in which case the peak is its capacity. Until then
the forecast still assumes 1 Gbit/s, and a deadline is refused only if 10 Gbit/s would not do.

The test of that failed once on a 40 Mbit/s link. The guess was that the backlog had gone unseen. Polling the relays showed instead that each cold link had
sent 4.2 MB/s for half a second, where the three together could carry 5, and the sum of those peaks was taken for the capacity. A rate that lasted now takes the peak's place.

It failed again on two cores, with a forecast of 1.4 s for a move that needs over 4. We did not catch the samples, and infer that the overshoot had lasted for two of them. Any count of what is sent
has that flaw, so the rate is now counted where it arrives. That put the two facts in different relays: after the far ones restarted, the near ones still called the link full, and a
move of 5 s was forecast at 21. A new connection now forgets that the link was full.

**Waits for files** (since [estimated](real-models.md)). A rank at home opens files for nothing, and a round trip each afterwards. The kernel keeps no count of a process's opens,
inotify names no process and misses `stat`, and wrapping the C library's calls would touch every program for the sake of a forecast. So the forecast
leaves them out, and `run`, which serves the calls, says afterwards if a rank waits for them more than 30% of its time.

## The search

A general graph partitioner balances a cut, but here one tight edge that is cut costs more than all loose ones
together, and domains have fixed, unequal sizes. So the planner joins ranks above a threshold, packs the clusters
by bisection on the busiest node's time, and tries six thresholds. The forecast picks among them. Playing and
planning 10,000 ranks with halos on 3,512 nodes took 0.09 s in a development build, so nothing cleverer was tried.

`grow` refuses below a forecast gain of 1.1, because the forecast's error is of that order. A `shrink` that leaves one
domain does not watch the job at all: no tie can be cut, and a spot instance's warning leaves no time to spare.

## The burst against a restart

Over the 60 s cycle a burst makes 0.97 to 1.01 times the steps of stopping and restarting, and both reach about 92% of what the cores allow. A move's longest
step is shorter, 1.1 s against 1.6 on the way out, but `grow` first watches four steps at home's speed, and the restart is handed its placement. The watch
could go only by stamping every event all the time, at ten times the cost of counting. In a burst of an hour it is under a thousandth, so it stays.

The peers' pipeline figures had come from a busy machine, where the best made 7.15 steps a second against our 8.4. With cores to itself Open MPI makes 8.6
against our 8.2. That lead was the machine's load.

Timed in turn over a cycle of half the length (`bench/burst --burst-only --home-seconds 5 --burst-seconds 20`), `baseline` made 17,040, 16,320 and 18,000 steps
an hour, and `fcfe81f` 24,360, 24,480 and 21,000. In the last run the machine's host withheld about 5% of its cores' time.

## What real models showed

On MITgcm and CloverLeaf the forecast was up to six times off, and `grow` refused a threaded code four times the cores. Each change below has a unit test
that fails without it. None was timed by itself on a real model.

| Wrong assumption | Now |
|---|---|
| A rank uses one core | It uses up to its team's size, and a node's cores are shared among teams |
| A rank's sends to another domain overlap | Blocking sends wait one after another, so a coupler pays a round trip for each |
| The fastest plan is the best | The most steps over `--for`, less a stall each way. A short burst may be refused |
| Plans that the forecast cannot tell apart are equal | Within 5%, the fewest bytes across, and then the fewest rented nodes |

`--sends buffered` often opens a far better plan, but gives up promise 5, so `grow` only says by how much. `causeway set --sends` is an event in the job's
log, and reaches ranks with their next notice. A history is judged by one mode, so the switch is refused with `--history`.

After all that, `grow` still parted MITgcm's atmosphere from its coupler on a busy machine. It forecast 1.18 times and got about 0.03. The plan gave it away: it expected
no bytes to cross. We infer that the watch ended between two couplings, once the coupler had been seen with the ocean alone. The counters cover a rank's whole life, so a pair with
over 16 turns behind it and none in the watch now counts at its usual share of the rank's meetings. Watching until every such pair had been seen was the other way, and would
cost any job with a finished input phase the longest watch. With `--watch 0.05`, 3 of 12 dry runs parted the components before, and 0 of 30 after.

With that mend `grow` keeps the model whole. Its one run, on a busy machine, still fell well short of the forecast. [Why, and what the
forecast has counted since](real-models.md), is an entry of its own.
