# The link between relays

## The problem

A step of a coupled model waits for its last packet. An earlier prototype measured a step with a floor of 57 ms at 137 ms over
TCP with BBR at 0.1% loss, 100 ms over QUIC streams, and 59 ms over QUIC datagrams with parity. It was told the link's rate, and its
congestion control kept probing into loss on shallow queues. Ours must find the rate, keep the queue under 10 ms, ignore 1% of
random loss, and leave TCP half of its share.

TCP was built first and stays as the fallback. At `1c33304`, with a million messages a second at 1% loss, TCP gave a p99 of 153 ms and
the link 34 ms, for 1.18 and 1.29 wide-area bytes a byte. Current figures are in `docs/performance/relays.md`.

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

Most of this was found in `crates/link/tests/paths`, which runs the real link against a modelled queue and a modelled Cubic flow.

| Tried | What happened | Now |
|---|---|---|
| Loss counts when one window has more than chance explains | Slow links had too few packets in a window to see it, and took congestion for 3% of background loss. Nine links on a 2 ms queue cost 1.53 bytes a byte; beside three, Cubic got 0% | A cumulative-sum test, and background loss is learnt only while there is no queue |
| Rest after a loss, and forget the rest when growth gets fast | The link that forgot took all, while the others were cut at each of its probes. Cubic got 2 to 4% | Rests are forgotten only with time, and little of what a probe finds is kept. Cubic gets 27 to 34% |
| Less parity whenever the link is full | Small messages beside bulk data had a p99 of 120 ms on a 160 ms path | Each channel judges its own backlog: 13 ms |
| Ignore a queue that outlasts six cuts, for 5 s | It could not follow a longer route, whose delay stays | Take the delay as the new base |
| Do that after any three cuts | It adopted its own queue: a p99 of 71 ms on a 200 ms buffer | Only cuts that the queue does not answer count, and a sender held by its window is cut to what it delivers |
| A fixed 2.5 ms threshold | Perfect in the model. On the lab, on a machine with a load average of 70, the path itself jittered by 3 to 12 ms, and bulk data got 0.7 Gbit/s where TCP got 1.6 | Arrival times come from the kernel, and the threshold rises with the jitter: 4.1 Gbit/s at a load of 60 |

The last is the lesson: the model had no noise, so it could not show the worst fault. It now has a path that stalls.

## What is still weak

- Beside Cubic on a deep queue with no loss, the model gives the link 8 to 14%, since Cubic grows too slowly to be told from a shrinking
  link. Ignoring the queue instead gave about 27% on a 100 ms buffer, and still 11% on a 20 ms one. Competing harder means filling the queue, which is what small messages
  cannot afford.
- On a shallow queue the rests that leave room for TCP also leave 19 to 28% of the link unused when there is no TCP, headers and parity included.
- Cubic's share on a shallow queue is close to the limit of 25%, and small changes to the controller moved it between 15 and 45%.
- At 160 ms and 1% loss, bulk data adds 14 ms to small messages in the model, not 10. Overshoot lasts a round trip.
- At 20 Mbit/s, bulk data misses both aims in the model: it gets as little as 69% of the link, and adds up to 11.1 ms.
- So the model's tests guard what was reached, not the aims. They allow 15 ms at 160 ms and at 20 Mbit/s, 60% of the link at 20 Mbit/s, 70% on a shallow queue, and 5% beside Cubic.
- It needs large UDP buffers, which only root can allow. With them held to 208 kB, on a machine with a load average over 100, bulk data got 0.7 Gbit/s
  where it had got 3, and a million messages a second fell to a quarter. Reporting the receiver's stalls, so that their losses start no rest, doubled
  the second figure and left the first. Several sockets for each link might do better.
- One relay forwarded 1.2 to 1.6 M messages a second, not 2.5 M, on machines that were short of processor time. It was not shown whether the link's
  one thread or the machine is the bound. The thread of its own was reasoned from a profile, and has no clean comparison.
- Bursty loss, real policers and real network cards were not tried.
