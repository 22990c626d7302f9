# One forwarder

## The problem

Six mechanisms answered one question, when to write and to whom: the agent's pace, its scatter mode, the release of an uplink's batches, a relay's rounds, its gap, and the dial threshold. Each had been added for
one benchmark. Any wait on a node turned scattering off, scattered frames loaded the relays fourfold, and none of it ran in the simulator. [The roofline](the-roofline-of-small-messages.md) says that a host's
writes and wake-ups must be bounded whatever it sends.

## The design

| Question | Answer | Where |
|---|---|---|
| May this frame wait? | The rank says, from how often it changes receiver between waits | `segment/scatter.rs` |
| When is a queue written? | For a frame that may not wait, a full chunk, or the host's turn | `forward/turns.rs` |
| To whom? | By a grid inside a domain; to the receiver's own relay across | `forward/{grid,routes}.rs` |

The dial threshold stays, since it answers another question: when a handshake pays. So do the turns in which nodes send their images, and the marks on streams, because credit still stops at the wide area.
All of a host's queues are now behind one lock, which removed the staging buffers, the atomics and the credit that returned itself when dropped.

## The route inside a domain

256 ranks on 128 lab nodes at 6,000 messages a second each, one run of 8 s each on an idle machine of 32 cores. The commit is "Try other routes and budgets for deferred frames". The machine was full in every
run, and relays had no more priority than ranks, so latency is that of overload and only compares the rows.

| Route | µs a message: agents, relays | An agent's packets a second | A relay's MB a second | p50 within, ms |
|---|---|---|---|---|
| Straight | 11.6, 2.1 | 2,600 | 24 | 287 |
| **Grid** | 10.9, 2.1 | 2,270 | 22 | 19 |
| By the relays | 7.1, 3.9 | 600 | 45 | 541 |
| Grid, no doze | 11.0, 2.1 | 2,280 | 24 | 21 |
| **Grid, turns 60% further apart, doze of 4 ms** | 8.9, 3.1 | 1,970 | 22 | 19; p99 238 where the others had 900 to 2,900 |
| By the relays, likewise | 6.0, 5.0 | 490 | 48 | 19 |

By the relays is cheapest for a node, and twice the bytes for a relay here, where relays fell behind; at a steady rate it is four times. The user's 2,000 ranks would put 30 Gbit/s through them. With 48 nodes a domain,
straight costs about what the grid does. With 375 it needs ten times the writes for the same delay.

## TCP or UDP inside a domain

`bench/traffic carriers` makes a node's turns over bare sockets: 128 lab nodes each write to six others every 12 ms. UDP has one socket, one call each way a turn, segmentation offload and Linux's default buffer.
These are single runs of 3 s on a machine loaded five times over.

| Bytes a write | TCP, µs for it and its read | UDP | UDP's loss |
|---|---|---|---|
| 1,000 | 36 | 25 | 0 |
| 6,000 | 41 | 29 | 0 |
| 24,000, as a busy receiver gets | 42 | 36 | 4.6% |

UDP saves 30% of the kernel's part, which is under half of an agent's time: about 0.5 µs of the 9.5 that a message costs. It would need its own keys, replay window and back-pressure, and it loses most at the
busiest node just when that is late. So TCP stays. The daemons themselves were not run over UDP.

## What we got wrong

- **The first runs did not use the grid at all.** Every `MPI_Recv` counts as a turn for the direct path, so ranks that probe and then receive sent each message as a UDP packet of its own. The agent had been
  judging who scatters. The rank now does, and its system time a message fell from 17 to 4 µs.
- **We expected 25 µs a packet, and paid 60.** With 128 nodes on one machine every wake-up finds cold caches, and the profile is flat. Halving the budget and dozing were the only levers.
- **Crossing took 50 ms too long, and we suspected the links.** Linux shares processors among sessions first, and each rank has one, so a relay's dozen threads got the share of one rank. `bench/traffic` now favours them.

## What the simulator found

| State | Cause | Change |
|---|---|---|
| A middle node at 5% of its speed delayed frames by 557 ms | A frame sent just after a slow ping is covered only by the next | Its age counts from the ping before |
| Narrow links and full nodes made every rank send again | A late hop counted as loss | Not while over a third of like hops are late, nor for 2 s after |
| With nodes at twice their limit, frames were 2.5 s late, half of all traffic was repeats, and 2.5 s after the surge it had not recovered | The first leg always had room, so nothing slowed senders | A node stops adding its own at 128 KiB in a queue, or when its ping has been out for 90 ms |
| A relay at a twentieth of its speed delayed frames by 1.6 s | A relay that was heard was never pinged, and never blamed | It is compared with the host's other relays, and two answers in a row are held to the limit of one |
| That rule alone made a general overload look like one slow relay: 14 to 19 disruptions | Members' first windows of 256 KiB queued 400 ms when all woke at once | They are 64 KiB |
| Ten times a mixed load made three nodes send again | A hop that had once led through a busy middle node counted as doing so for ever | Each answer vouches for what went before its ping, and a middle node is avoided once it is 90 ms late |

A single overloaded node cannot be told from a slow one, which must not hold up the others, so its queues at the middle nodes fill and then drop. Only the ranks' credit bounds that. A word from
the middle nodes to stop their rows was rejected for the same reason: a rank's ring would wait as a whole.

A receiver that had been stopped for 5 s needed 5 more to catch up, and we first suspected those queues. They were empty, and the rank was 8% busy: it fetched payloads a few to a round trip. That was delivery's to fix.

## Few neighbours

Among 36 nodes, a node should know 10 others and 3 relays. Most knew 15 to 24, and the two busy receivers 37 and 38. We blamed the 128 frames that a rank sends before it is known to scatter, and let that many pass by a
relay, which changed nothing. The connections had carried 2 KB each: those frames had made ranks ask for direct sessions, and the stream that fetched a key dialled at once. With small streams passing by a relay too,
34 nodes know exactly 13, and one pair 14.

## On separate machines

[Another page](earlier-runs-on-separate-machines.md#traffic) has the figures. At 256 ranks, where 0.3.0 collapsed at 2,000 a second, 10,000 were held for a minute. At 1,024 ranks 5,000 were, for half a minute, and 10,000 were not.

Those runs are older than [turns in step](turns-in-step.md). With 192 nodes a domain an agent then made 2,300 writes a second, and many nodes' one core was full.

The path did not get shorter: its crates, tests included, went from 8,300 lines to 9,050.

## Against 0.3.0

On a crowded machine the forwarder gave 3.3 and 0.9 M a second for `one-relay-full`, and 8.9% of `bulk-1g`'s packets overflowed, so we could not tell whether the rewrite had slowed the relays.
`bench/relays one-relay-full bulk-1g` then ran on release builds of `24a86b7` (0.3.0) and `75feef8` in turn, three times each, on an idle machine of 32 AMD EPYC virtual cores.

| | 0.3.0 | The forwarder | Medians |
|---|---|---|---|
| `one-relay-full`, M a second | 2.98, 3.13, 2.97 | 2.97, 3.12, 3.21 | +5%, within 0.3.0's range |
| Wide-area bytes a byte | 1.22 in each | 1.16 in each | -5% |
| Its p50, s | 1.88, 1.58, 1.89 | 2.12, 2.09, 1.76 | +11% |
| Its p99, s | 2.40, 2.22, 2.42 | 2.76, 2.69, 2.41 | +12% |
| `bulk-1g`, Gbit/s | 0.88 in each | 0.89, 0.89, 0.88 | +1% |
| Small messages' p50 beside it, ms | 32.0, 32.2, 32.1 | 32.6, 32.7, 32.8 | +2% |
| Their p99, ms | 37.1, 37.1, 37.2 | 39.0, 38.3, 38.3 | +3% |
| Their p99.9, ms | 37.6, 37.5, 38.3 | 40.1, 39.0, 39.3 | +5% |
| Packets that overflowed, % | 0.9, 0.8, 1.0 | 6.9, 7.7, 6.4 | nearly 8 times |

Neither rate got worse, and 0.3.0's agree with its published 3.2, 3.1 and 3.9 M and 0.88 Gbit/s but for the one fast run. Two things got more than 5% worse:

- **The overflow was real.** Streams use nine links, and each started at 400 Mbit/s on a path of 1 Gbit/s. With the six spare ones starting at 50 it is 2.7, 2.4 and 2.5%, against 7.2, 7.1 and 6.8 in turn.
  They now also wait 0.3 s before they take any of a stream.
- **Messages waited longer in `one-relay-full`.** It offers 5 M a second, so its latency is the senders' backlog, and follows the rate of the whole run. Later runs of the same forwarder gave a p99 of 2.73, 2.38 and 2.59 s,
  and with turns in step 2.56, 2.73 and 2.46. So runs differ by as much as the commits did, but none reached 0.3.0's best, and no cause was found.

Each commit ran its own load generator. The new one sends deferred frames and handles them in batches, so the rows compare whole paths and not relays alone. No other case was repeated.

## Parity for transfers

A move's bytes on the wire were 1.08 to 1.17 of its coded bytes. Headers alone are 1.045, and two rows of parity in 128 already pass 1.06. Streams that have flowed for half a second now get none at under 0.3% loss,
and the model gives 1.05 on one, three and nine links. Ranks' payloads keep theirs, since a step waits for the last packet.
