# Turns in step

## The problem

With one forwarder, 256 ranks on 128 lab nodes still did not hold 10,000 messages a second each, and a message cost 12 to 19 µs where the aim is 3. A profile of 64 nodes at half that rate, on a crowded machine, said why:

| | Processor time | For | Each |
|---|---|---|---|
| An agent | 123 ms a second | 2,150 packets | 57 µs |
| A relay | 790 ms a second | 9,000 wake-ups | 88 µs |

Of an agent's time 29% was under `tcp_sendmsg`, which on a lab includes the bridge and the receiver's TCP, 7% was reading, and 53% was in user space, where no function had 3%. Encryption was about 1%. Every cache is cold,
so nothing could be made much cheaper, only rarer. Of a relay's time 59% was in its six links' threads, which carry no more messages than its sixteen members' connections.

## The budget

3 µs a message are 60 ms a second for a node of two ranks, its share of the relays included. If the ranks take half, the rest pays for about 500 writes and nothing else. With 13 neighbours that is a write to each
every 26 ms, and a frame that waits for two of those misses the aim of 40 ms. So both aims can be near only if a frame stops waiting a whole period at each hop.

## Options

| Option | Writes a second: 48 and 375 nodes | Longest wait inside a domain, ms | |
|---|---|---|---|
| Each host's own turns, as before | 1,540; 3,170 | 17 and 24, and a doze of 4 or 5 | |
| A grid of three dimensions | The same | 18 and 19 | Reasoned. No gain at 48 nodes, and a third more bytes at 375 |
| In step: rows, and 8 ms later columns | 875; 2,440 | 24, and 4 | Built. The simulator's p99 went from 12 to 24 ms, and its tests ask for 15 |
| **In step, by whichever corner is written next** | 670; 1,710 | 24, and 6; up to 36 nodes 12, and 6 | Chosen. The simulator's p99 at 36 nodes is 14 ms |

A frame that leaves in one turn by its row arrives before one that leaves in the next by its column, so the two ways keep the order. When either middle node is late, frames keep to the other.

The step comes from the wall clock. A relay's clock in its answers to pings would need no NTP, but an agent that dozes reads those up to a step late. A wrong clock costs one period of delay, so the simpler way won.

A turn has to wait until the sockets have been read. At first the first read after a doze set it off, and what the other sockets held could miss it.

## Links

One write to a link woke threads about eight times: for the data, its parity 0.7 ms later and a probe 2 ms later, at both ends, and for their reports. Parity now goes with a lone write, the probe waits 10 ms, and
a link's write counts three times in a relay's budget.

## What it gained

`bench/traffic --seconds 5` and `bench/relays`, before and after in turn, on an idle machine of 32 AMD EPYC virtual cores. The library is the same in both. The changes were timed together, with the slow start of
spare links and the polling of only a hop's woken part.

| | Before | After |
|---|---|---|
| 10,000 a second | Not held in any | Held in the second and third |
| p50 across, ms | 1,930, 1,080, 920 | 65, 57, 60 |
| p99 across, ms | 5,110, 4,330, 4,130 | 1,150, 143, 127 |
| Agents, µs a message offered | 5.8, 5.0, 4.4, while falling behind | 3.3, 3.5, 3.7 |
| Relays | 1.7, 1.6, 1.4, likewise | 1.5, 1.8, 1.7 |
| Ranks | 4.2, 3.7, 3.8, likewise | 4.3, 4.3, 4.4 |
| An agent's packets a second | 1,860, 1,740, 1,550 | 1,110, 1,220, 1,250 |
| Its wake-ups | 500, 430, 380 | 170, 180, 190 |
| `loss-0`: p99, ms | 33.0 in each | 33.9, 33.8, 33.8 |
| `one-relay-full`, M a second | 2.82, 3.12, 2.88 | 2.99, 2.70, 2.98 |

A node's packets are nearly twice its 670 writes. We take the rest for TCP's acknowledgements, since at a tenth of the rate, where a write is one segment, it sends 880. The relays gained nothing that shows at this rate,
since before they ran only when the full machine let them. At 1,000 a second a rank they wake 2,800 times a second.

The machine is still three quarters full, so a p99 is a wait for a processor. The turns alone would give 23 ms above the one-way delay at most.
