# What only separate machines showed

The figures are on [their own page](earlier-runs-on-separate-machines.md). At 12 and 100 machines one thing broke. At 1,000, starts and
joins met their targets at the first try, and two more broke. Both were a relay's own network port, which the lab does not
limit: it limits links between domains, and a relay's way to its nodes is a memory copy.

## Recording a history stopped remote ranks

At 12 machines the burst ran at 0.081 steps a second, against 0.304 at home. The recorder flushed when its last flush had *begun*
over 100 ms ago, and a flush from afar takes three round trips, so every record was flushed alone. It now waits nine times as long as the
last flush took, and the burst ran at 0.532. With 2,000 coupled ranks, some rank was still always flushing. The three round trips were an `open` and a `close`,
so the file now stays open (`24c81fa`).

## A relay sent a library to 336 nodes at once

The first `grow` was refused, with east "cut off". Relays had peaked at 0.8 to 1.5 GB, which is their nodes times the 4 MB of Fortran
libraries: each stream keeps its own copy until it is confirmed. Hundreds of TCP connections then filled the port, and the wide-area
links, which share it, lost their pings.

A relay now has 8 MiB of blocks on the way at most (`eba2698`). A block holds its share until it is confirmed, or for a second, so that a
stopped node holds nobody up. The model's first step then ended after 8.9 s, not 17.8, and the `grow` was done. Passing blocks from node
to node would take the load off the relay altogether. It was not tried.

## Light traffic starved the links

At 100 messages a second a rank, p99 across was 70 s, and at 100 machines nearly three times as many had crossed with p99 127 ms. The difference is
the number of connections. With 34 nodes a relay, each write carries several messages. With 372 it carries one, and draws an
acknowledgement. Relays handled 30,000 to 39,000 packets a second of about 400 bytes, their tunnels took 72 to 90% of a core, links showed
queues of 8 s, and most were down. TCP does not slow a connection that has one packet in flight, so the only sender that gave way was our link.

| Option | |
|---|---|
| Nagle's algorithm | Not tried: with delayed acknowledgements it stalls a lone message for 40 ms on any network |
| A fixed gap between writes, by the number of nodes | Not tried: these ports need tens of milliseconds, which a fast port should not pay |
| Each agent watches its own round trip | Not tried: an agent hardly pings a relay that is sending to it |
| The relay watches its round trip to the other relays, and tells its members a gap | Built (`7ecfd6a`): 17,000 to 24,000 packets a second, all links up, p99 133 ms |

It is one run each way, and the 10 ms threshold and 64 ms limit were not tuned. At 300 a second, p99 is 3 s. Sending all of an agent's small
frames through one relay came [next](scattered-frames.md).

A wrong turn: with the gap in, a `grow` was refused again, and the turns in which nodes send their images were suspected. The
registrars had been left on the older build, which does not know the new signal. With them restarted, the same `grow` was done.

## Frames inside a domain: by way of the relays?

If few messages share a packet between two nodes, three connections to relays would batch better than hundreds to neighbours.
`dcd4d0e` tries that for pairs that have no connection yet. 184 ranks on 100 machines, in turn, two runs each; p50 and p99 within a domain, in ms:

| A second, a rank | Straight | By the relays |
|---|---|---|
| 300 | 1.7, 13; 1.7, 18 | 3.4, 17; 3.0, 11 |
| 1,000 | 4.3, 56; 4.8, 58 | 6.3, 36; 5.9, 38 |
| 3,000 | 19, 87; 19, 98 | 10, 62; 9.7, 55 |

It helps a node whose packets are dear, and doubles the median when they are not. It also gives the relays four times the traffic, and
at 1,000 machines they are the bound. So frames went straight, until [an agent could tell the two cases apart](scattered-frames.md).

## Clocks

The first p99 within a domain was 37 ms at a light load. Clocks that differ were the guess, so the traffic example now aligns them. That
left 22 ms. An idle pair has a p99 round trip of 4 ms, and under traffic the host withheld up to 14% of a node's one core, which is the likely rest.

## With snapshots and real memory

[The burst of 2,000 ranks of 50 MB](earlier-runs-on-separate-machines.md#a-burst-with-snapshots) was rehearsed on 13 and 130 machines. Three things showed only at full size.

- The console ran out of descriptors. It opens a served library once for each rank, where once for each file would do. The machine's hard limit could not be raised, so the second try gave every node the libraries.
- The plan put the same model's memory at 52 GB in one try and 102 GB in the other. We guess that the first came before all ranks had touched theirs. It does not count compression either, so the forecast stall was twice the real one.
- Home's copy stayed the one from before the move out for the whole burst of six minutes.

With the libraries in the job's directory that `grow` was refused after 25 s, at a hard limit of 20,000 descriptors. Readers now share one.

## What a relay's raw port carries

A move's share of the raw ports depends on how they are measured. On one set of 141 machines, three home relays sent this much with `iperf3`:

| How | Gbit/s |
|---|---|
| Each to one cloud relay | 2.7, of which one pair had 1.7 and the others 0.5 each |
| Each to all six | 5.3 |
| The same, while as much came in from nodes | 3.8 |

Only the last is what a relay does, since one tunnel carries both ways. A move of `30b4910` got 2.8 to 3.2 Gbit/s there, or 72 to 84%. The next set of machines carried 4.7 raw, and a move of `f2849d2` 2.9 to 3.7, or 61 to 79%. So a move
did not follow the ports up, and something else bounds it. The 32 sending nodes' one core each is our guess. An earlier move of 64 ranks of 20 MB had made 2.5 and 2.3 Gbit/s.

256 ranks at 10,000 messages a second had a p99 of 72 ms within a domain and 104 across before hosts wrote in step, and 45 and 88 at 3,000. `30b4910` had 70 and 100 at 10,000, and did not hold 20,000. In step they had 52 and 82, for a median
within a domain that rose from 17 ms to 24.
