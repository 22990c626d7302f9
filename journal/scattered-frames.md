# A little to each of many nodes

[One forwarder](one-forwarder.md) has since replaced this design.

## The problem

With 2,000 ranks on 500 lab nodes, 100 messages a second from each had a p99 of 7 s. We had put that down to the machine's cores without a profile. In fact 30 a second opened 30,000 connections
between agents, whose handshakes took the first many seconds. After that each frame cost a write and a wake-up of its own, because no two frames in a millisecond had the same node to go to.

## Options

| Option | Verdict |
|---|---|
| Pause longer before each write | With hundreds of neighbours no pause fills a write |
| Always by way of the relays (`dcd4d0e`) | [Doubles the median](a-thousand-machines.md) for ranks that wait, and loads the relays fourfold |
| **By way of one relay, in rounds of 4 ms, only while no rank of the node waits** (chosen, `76df08a`) | A solver's exchanges never take this path, and a neighbour is dialled only once that pays |

At 100 a second the p99 within a domain fell from 7,100 ms to 81 to 85, and 300 a second is now held.

## What went wrong on the way

Both faults were the same loop: overload sent the nodes back to direct connections, whose handshakes overloaded them further.

- A fixed bound on what a node may relay tripped at 1,000 messages a second a rank. It is now the node's share of a bound for the domain (`6f08307`).
- Any frame in the bulk lane ended scattering, and a small payload takes that lane once its pair is out of credit. Only long payloads now count (`dff683a`).

## Relays' memory

On 1,000 machines relays had peaked at 225 to 363 MB, and the lab had never shown over 100. What it lacked was a slow port. With `bench/scale --port-mbit 1000` a relay peaked at 454 MB in a move.

| Change | Peak, MB |
|---|---|
| Streams are marked when the queues are long in sum. Each of hundreds had stayed under the mark (`7dd2881`) | 344 |
| One heap for all threads, since each thread's kept its own peak (`985f76c`) | 200, but a quarter fewer small messages forwarded |
| **Heaps as before, trimmed while the relay is over 176 MiB** (chosen, `d5b12b5`) | 159 |

Agents keep the one heap, since their threads seldom allocate at the same time.
