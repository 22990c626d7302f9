# Short reductions inside a domain

## Problem

An ocean solver makes some 400 allreduces a step, all inside one domain, so their latency is the model's.
All figures are microseconds for 8 ranks, from `bench/messaging` on a quiet 32-core virtual machine, as the
range of three runs.

## First guess: the fewest rounds

We assumed that a hop between nodes costs far more than a message. So up to 8 nodes all sent to each other
in one round, and on one node a leader gathered and sent back. Then the direct path between ranks made a hop
about 11 µs, of which the sender's system call is about 8. Seven sends in a row now cost more than three hops.

| Allreduce of 8 B | Fewest rounds (089b9eb) | Recursive doubling (b050933) |
|---|---|---|
| 8 nodes | 89 to 100 | 43 to 48 |
| One node | 5.8 to 6.4 | 4.2 to 4.5 |
| 8 nodes on 2 cores | 793 to 989 | 515 to 551 |
| One node on 2 cores | 137 to 169 | 157 to 173 |

We expected doubling to lose clearly when ranks share cores, since on one node it sends 24 messages for 14.
The ranges overlap, so there is one algorithm. It runs between the leaders of nodes, or between ranks if
there is only one node. Across domains, leaders still all send to each other: there a round is 30 ms.

## Second guess: whole vectors for longer

A 64 KB allreduce in eight slices took three times as long as the peers', so we sent it whole, in three rounds.

| | Slices (0bb61e7) | Whole (6ac1f6c) |
|---|---|---|
| 8 nodes, 16 KB | 170 to 196 | 103 to 120 |
| 8 nodes, 64 KB | 344 to 385 | 505 to 634 |
| 8 nodes, 128 KB | 504 to 559 | 741 to 894 |
| One node, 16 KB | 41 to 52 | 42 to 56 |
| One node, 64 KB | 67 to 81 | 174 to 238 |

That was wrong above 16 KB. The gap had been in the transport of 8 KB messages, which was mended meanwhile
(827 became 344 with the same slices). Vectors now go whole below 32 KiB; that boundary is interpolated.

## What bounds it

On one node the 8 B allreduce was still two to four times the best peer's, until its rounds stopped being requests:
see [calls-without-requests.md](calls-without-requests.md).

Over 2,000 ranks on one machine an allreduce took 52 to 61 ms, against a target of 45, where 24 ranks take
32. Every rank sleeps through the crossing and has to be woken. On a loaded machine, 384 ranks used 57 ms of
CPU a call: 26 in agents, 21 in the ranks' own threads and 10 in their background threads. The agents' share was avoidable.
A pair had to take four turns in 25 ms to get the direct path, and none does when each call also crosses the wide area.
A rank's first 32 pairs now get 400 ms for that. On an idle machine the call then took 44.5, 45.7 and 42.2 ms, and with
the direct path switched off 48.8, 50.7 and 50.1.

## A step that was slow only at first

A 64 KB halo and three allreduces across domains took 171 to 177 ms, and 160 to 162 with an 8 KB halo. Timing each step showed the halo
arriving 10 to 15 ms late for a job's first five seconds, and then on time. We blamed the wide-area link's pacing, wrongly: the kernel was pacing the
TCP connection between agent and relay, at a rate left over from its default congestion control.
With that mended, the step takes 159 to 161 ms.
