# What a stream of small messages costs

[One forwarder](one-forwarder.md) has since replaced the pause.

## The problem

The aim is 10,000 messages a second from each of 2,000 ranks. On one idle 32-core machine, where all nodes share the cores,
the traffic example at commit 6753313 gave (one run each, four ranks a node, three domains):

| Ranks | Offered a rank | Result |
|---|---|---|
| 192 | 10,000/s | Held 1.9 M/s with the machine full; p99 229 ms inside a domain |
| 768 | 1,000/s | Fell seconds behind, and averaged 0.39 M/s |
| 1,992 | 100/s | Did not finish in 40 s |

In the first run, agents and the ranks' background threads took over 60% of the CPU, most of it in the kernel, and the library
in the programs' threads took 15%. The cost is a write and a wake-up for each hop, and with many nodes hardly two messages share one.
A trace showed that a lone frame between two agents also drew a ping and its answer, and that a quiet pair sent a
confirmation for every message.

## Changes

- Connections between agents are no longer pinged after each write.
- A confirmation that nobody waits for is delayed by 75 to 100 ms and not 25. The price is that an unreported loss is noticed 100 ms later.
- An agent whose ranks stream to several nodes, while none of them is in a blocking call, pauses for a millisecond between
  rounds. A pause for all traffic was rejected without trying, since it would be paid at each step of a solver.

Only the pause was timed alone: 24 ranks on 12 nodes at 10,000 messages a second each, a development build, two runs each, on a
heavily loaded machine.

| | Agents' writes | Agents' CPU, s |
|---|---|---|
| No pause | 289,000 and 273,000 | 13.3 and 12.8 |
| Pause | 172,000 and 140,000 | 11.2 and 9.0 |

The load hid any effect on latency.

## What bounds it

Even the first run's 16 µs a message allows 2 M/s on 32 cores, a tenth of the aim. On separate machines each agent has a core of its own, and
at 40,000 messages a second a node that cost is two thirds of a core for the agent and its four ranks together. That is arithmetic, not a measurement.
