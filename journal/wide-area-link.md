# The link between relays

## The problem

A step of a coupled model waits for its last packet. An earlier prototype measured a step with a floor of 57 ms at 137 ms over
TCP with BBR at 0.1% loss, 100 ms over QUIC streams, and 59 ms over QUIC datagrams with parity. It was told the link's rate, and its
congestion control kept probing into loss on shallow queues. Ours must find the rate, keep the queue under 10 ms, ignore 1% of
random loss, and leave TCP half of its share.

TCP was built first and stays as the fallback. At `1c33304`, with a million messages a second at 1% loss, TCP gave a p99 of 153 ms and
the link 34 ms, for 1.18 and 1.29 wide-area bytes a byte. Current figures are in `bench/results/relays.md`.

## Choices

**In order, unlike the prototype.** It delivered packets as they came. With parity sized for one failed block in 100,000, waiting for a
gap costs a few milliseconds, so the link is two plain byte streams. Nothing above needs fragments, and ranks see no reordering. Reasoned, not compared.

**Parity on bulk data too.** Without it every round trip has a loss, and an ordered stream would hold tens of megabytes and release them
in lumps. At 0.1% it costs two rows in 128.

**One partner, not all links.** A relay can spread bulk data over its links to all three far relays, or keep to one. Both are in `ae23041`
(`CAUSEWAY_ALL_LINKS`). In single runs, all links against the partner gave 5.25 and 4.69 Gbit/s on a 10 Gbit/s link with 16 streams, 5.56 and 5.58
with one, and 0.82 and 0.87 on 1 Gbit/s, where small messages' p99 was 163 and 79 ms. That is within the noise of those runs. The model decided it: with the
first controller, nine links on a shallow queue starved one another for over 10 s.

**A socket and a thread for each link.** Connected UDP sockets share the relay's one port, so links share no buffer. The TCP connection stays
open beside QUIC because the kernel resets it when a relay is killed, which no time-out can match.

## Congestion control, in the order in which it went wrong

Most of this was found in `crates/net/link/tests/paths`, which runs the real link against a modelled queue and a modelled Cubic flow.

| Tried | What happened | Now |
|---|---|---|
| Loss counts when one window has more than chance explains | Slow links had too few packets in a window to see it, and took congestion for 3% of background loss. Nine links on a 2 ms queue cost 1.53 bytes a byte; beside three, Cubic got 0% | A cumulative-sum test, and background loss is learnt only while there is no queue |
| Rest after a loss, and forget the rest when growth gets fast | The link that forgot took all, while the others were cut at each of its probes. Cubic got 2 to 4% | Rests are forgotten only with time, and little of what a probe finds is kept. Cubic gets 27 to 34% |
| Less parity whenever the link is full | Small messages beside bulk data had a p99 of 120 ms on a 160 ms path | Each channel judges its own backlog: 13 ms |
| Ignore a queue that outlasts six cuts, for 5 s | It could not follow a longer route, whose delay stays | Take the delay as the new base |
| Do that after any three cuts | It adopted its own queue: a p99 of 71 ms on a 200 ms buffer | Only cuts that the queue does not answer count, and a sender held by its window is cut to what it delivers |
| A fixed 2.5 ms threshold | Perfect in the model. On the lab, on a machine with a load average of 70, the path itself jittered by 3 to 12 ms, and bulk data got 0.7 Gbit/s where TCP got 1.6 | Arrival times come from the kernel, and the threshold rises with the jitter: 4.1 Gbit/s at a load of 60 |

The last is the lesson: the model had no noise, so it could not show the worst fault. It now has a path that stalls.

## Bringing the model up to its aims

Three of the model's limits had been set to what was reached, and not to the aims. Printing every cut showed why they were missed. Figures are from the model, over two to
eight seeds.

| Seen | Cause | Change | Before | After |
|---|---|---|---|---|
| At 160 ms every cut for a queue was followed by a second | The drain was sized for the queue as measured, a round trip earlier. The second cut left the rate so low that growth was bold by the time it met the limit | Drain what the queue's rise predicts, and stay cautious for eight rounds | p99 12.4 to 14.7 ms | 6.1 |
| At 20 Mbit/s a tenth or more of the bulk data was parity | A block of 6 ms held ten datagrams | A backlog of bulk data gets blocks of up to 80 ms, and slow links smaller steps | 69 to 80%, p99 10.3 to 11.1 ms | 81 to 88%, 7.9 to 8.6 ms |
| A cut for loss, in a stretch with no loss | The first report after a cut still counted datagrams from before it | That report is ignored | | |
| A fifth of a link with a 2 ms queue lay unused | Each loss cost 15%, for the sake of a TCP flow that was not there | 7%, and 25% for a minute once another flow has asked for room | 73 to 81% | 81 to 88% |
| A link that only stood by fell from 400 to 2 Mbit/s in two minutes | Other flows' queues cut it, and with no traffic it never grew | A link that sends almost nothing keeps its rate | | |

The last was found in a lab trace, where idle links logged cuts. It would have struck just when a relay failed.

What failed:

- **A cut of 7% for everyone** gave Cubic only 18 to 31% of a 2 ms queue, and a cut of 4% gave it 14 to 27%.
- **A cut of 7% on a queue of 0.5 ms** starved two of three links, in half of the seeds at 1% loss. The link whose bursts came first saw little loss and kept growing, and the others
  kept giving way, until their small messages waited 7 s. A floor under the rate during a rest did not cure it. So such a queue keeps the cut of 15%, and its test now also bounds latency.

## One relay's rate

On an idle machine one relay on four cores forwarded 2.15 to 2.57 M messages a second (`61c7ab2`), and fell half a second behind. The 1.2 to 1.6 M that was first published had measured a
starved machine. A profile showed the link's thread 85% busy at each end, with no function above a fifth of that.

| Change | p99 at 2.5 M a second, three runs | Most a second |
|---|---|---|
| Arrivals are routed by another task (`8afec3d`) | 162, 91, 35 ms | 2.56, 2.90, 2.40 M |
| Also, a second thread makes a busy link's system calls (`882eefc`, timed at `60be442`) | 33, 33, 33 ms | 2.94, 2.86, 3.01 M |

After the first change the rate did not rise at all on a busy machine, and half of its cores were idle. The controller was the bound: a receiver that stood still for 40 ms looked like a path
that delivered a fifth as much, and the rate was cut by 70%. A queue that the receiver's own wait explains must now be seen twice.

Several QUIC connections for each link would scale further. That was not built, because more controllers on one bottleneck is what had gone wrong with nine links.

## Order across a change of carrier

A test that datagrams keep their order had been narrowed to begin only once QUIC had taken over, with one relay dialling. It had failed for two real reasons, and both are now mended. When both
relays dialled, one connection was used and then dropped with its packets; now the relay with the lower id picks one before either is used. And QUIC passed what TCP still held; now a new carrier
first says how many bytes it follows, and the far end waits for them. Pausing the sender until TCP had drained would have been simpler, and would have stalled traffic for a round trip.

A harder test, which sends from the link's first moment, then failed about once in 400 runs on crowded cores. On TCP a further connection could arrive between a relay's answer to the first and its
taking that one into use. It was dropped, which ended the link. It now waits, and 1,900 runs passed.

## TCP

- **A longer path.** When the round trip rises from 20 to 400 ms, Linux's BBR keeps its old minimum for 10 s and all but stops. Three fault tests failed that way with UDP blocked.
  A link whose pings have grown fivefold is now dialled again while the old one still works. All 194 fault tests then passed with UDP blocked.
- **A paused relay** delayed messages by 557 to 680 ms, against 410 on QUIC. Its partner's other connections were idle, and had to start slowly. Spreading small messages over all of them gave 459 to 479 ms
  on a busier machine. An idle machine still gave 479 to 606 ms. Suspecting a silent hop after three round trips took 60 ms off, and gave 451 to 532.

## A fast link on real threads

The model's hosts take no time, so all of these were found on the lab. They went in together, and only their sum was timed on an idle machine.

| Seen | Cause | Change |
|---|---|---|
| Small messages beside bulk data stalled for 40 ms, which we first put down to a busy machine | The link's thread took 10 to 47 ms to pass on the 11 to 38 MB that one repair releases | A bounded amount each turn, without a copy (`4dc84e4`) |
| Repairs were frequent at all | Parity was sized for one block, and a fast link has over a hundred in a round trip | It is sized for a round trip's blocks together (`4dc84e4`, `4306e85`) |
| A host that stood still cost a cut | It looks like a queue | A cut is undone if the queue goes before the cut can have reached it |
| A cold link fell to a quarter of its share | Its second cut took the lull after the first for the path's rate | A recent measurement stands (`fe9505f`) |
| The sending thread was full | Encryption, and a wake-up for each batch that left | The second thread encrypts, and nobody watches for room until it is short (`b5f0231`) |
| Three relays carried about twice what one does | Partly the lab: one thread wrote for all, and waking the line's reader was an eighth of a relay's sending | Three writers, and a reader that polls (`ad57d39`, `402fa91`) |

Bulk data went from 7.9 to 8.6 Gbit/s to 9.0 to 9.1, and small messages' p99 beside it from 63 to 77 ms to 36 to 40, in three runs on a calm host. Later runs had outliers again.

### Losses that no path made

One relay at 2.5 M messages a second then got worse: a p99 of 69, 175 and 81 ms, where it had been 33. Nearly every run's trace had one cut for a loss of 120 to 360 datagrams in a row, and neither
the delay line nor any socket had dropped them. We guessed reordering by the line's new writers, then QUIC's window for duplicates, then its send buffer. A log ruled out each.

It was QUIC's detector of a shrunken MTU. Four chance losses in one acknowledgement can set it off, which at this rate happens every few seconds. Datagrams of the old size were cut in halves as they were queued, but
those already waiting for the second thread were dropped as too large. They are now cut as they are sealed (`862f1c7`). Twelve runs then gave 32.2 to 33.6 ms, three of them with a false alarm in the log. Acknowledging every 128 or 64
packets, in place of 512, made no difference that those runs could show. In turn on another machine it was 35, 34, 209 and 79 ms before, and 114, 34, 37 and 38 after, so a rarer cause remains.

### Clocks that drift

On a queue of 0.5 ms the fastest link is the last to see losses, and took all. So a link also cuts when the delay nears that of its last loss. But clocks that differ by 30 to 45 ppm show 0.3 to 0.9 ms of standing "queue", and
the link was cut after every rest, down to 22% of the path. The lab's clocks have only an offset, and the model had no drift; it was found by reading.

| At 30 to 45 ppm, in the model | Share of the path |
|---|---|
| No such rule | 84%, and unfair between links |
| Only once the last cut is regained | 67% |
| **Only for a rise since the end of the rest** (chosen) | 78 to 84% |

## What is still weak

- A receiving host that is short of time closes its TCP window, over 1,000 times in 6 s with one stream on 8 cores, and small messages then wait behind bulk data on that connection.
- Beside Cubic on a deep queue with no loss, the model gives the link 14 to 18%, since Cubic grows too slowly to be told from a shrinking
  link. Ignoring the queue instead gave about 27% on a 100 ms buffer, and still 11% on a 20 ms one. Competing harder means filling the queue, which is what small messages
  cannot afford.
- On a queue of 0.5 ms three links get 75 to 80% of the rate, and the test asks for 70%.
- Cubic's share beside three links on a shallow queue is close to the limit of 25%. Over eight seeds it was 21 to 37%, and the test's seed now gives 31 and 26%.
- Halving or quartering the allowance for jitter, to lower the latency beside bulk data, made no difference that a busy machine could show.
- It needs large UDP buffers, which only root can allow. With them held to 208 kB, on a machine with a load average over 100, bulk data got 0.7 Gbit/s
  where it had got 3, and a million messages a second fell to a quarter. Reporting the receiver's stalls, so that their losses start no rest, doubled
  the second figure and left the first. Several sockets for each link might do better.
- Bursty loss and real policers were not tried.
