# Behind on a full machine

## The problem

256 ranks at 10,000 messages a second each began with a backlog of seconds, and a snapshot under that load gave a p99 of 13.6 s. [We guessed](timing-after-the-port.md) that the system gets slower when it is behind.
To see, we sampled each process's processor time and its wait for a core every second, and had each rank report its own delays.

## What it was

These are single runs of release builds with 64 ranks on 8 or 10 cores of a busy machine, unless they name 256 ranks.

| Finding | Figures |
|---|---|
| **Messages are cheap, and wake-ups are not** | Twice the load was carried on 7.9 cores, where the usual one took 6.8. A further message costs about 1.7 µs, and the mean one 10 |
| **The daemons did not batch when behind** | A rank that waits for a core polls less often. An agent still took a turn every 6 ms |
| **The backlog sits at the hot ranks, which wait for a core** | Up to 90% of the time. They then pace their senders, whose 8,192 open sends fill, so everybody is late |
| **A snapshot is dear beside the spare cores** | For a rank of 9 MB: 150 ms in agents, of which half was first touches of memory in a virtual machine, 70 ms for home's copy, and 80 ms in the keeper and the library, mostly for surveys. For 256 ranks that is about 75 s, and 6 cores are spare |
| The start's backlog is the first snapshot | Without one, the first second's p99 was 100 to 123 ms in two runs, and 410 and 1,278 in two. An elastic job of 192 ranks, which has none, began with 84 |
| **The benchmark favoured the agents by mistake** | Each shares a session with its host's first process, whose weight `favour_relays` raised. So a snapshot's work weighed as much as fifteen ranks |

That mistake mattered where nodes have a core each: with 24 ranks of 60 MB, a snapshot's worst p99 was 2,228 ms with it and 639 without. With 256 ranks on shared cores, mending it showed no gain, since the forwarding thread then waits instead.
Earlier figures of `bench/traffic` and `bench/growth` that were taken as root have it.

So the guess was mostly wrong. A hot rank does get slower once it is past its credit: after a stop of 5 s a message cost it 2.4 µs, for 1.3.

## Options

| Option | Verdict |
|---|---|
| **A host that wakes 1 ms late on average takes its turns half as often** | Kept. See below |
| Niceness 10 for the threads that code, send and receive shards, while deferred frames flow (`d9acee22`) | Taken out again. See below |
| A time slice of 200 µs for the forwarding thread | Switched on and off in one run, with no change in the p99 |
| Eight heaps in an agent, in case a low thread holds the one lock | No change in one run |
| Steps four times as long | Reasoned. It would save another twentieth of the machine, and pass 100 ms inside a domain |
| Pacing a snapshot's work by the forwarding thread's lateness | Reasoned. It needs no scheduler's help. But the lab's nodes have a twentieth of a core to spare, and a floor that low would starve a crowded real node |

## What each gains by itself

Release builds ran in turn on a quiet machine of 32 AMD EPYC virtual cores, with 256 ranks and the mended benchmark. The first row is `d12acce2`, and the last `d9acee22` before it was rebased. The middle one is that with a niceness of 0, and did not run `steady`.
None has ranks that run ahead of a snapshot's mark.

| `bench/traffic steady --seconds 20` | Before | With both changes |
|---|---|---|
| Agents, µs a message | 3.47, 3.57, 3.54 | 2.50, 2.65, 2.57 |
| p99 across, ms | 573, 967, 639 | 147, 180, 377 |
| p99 across of a calm second | 58 to 60 | **70** |
| p50 across | 50 | **57** |
| p99 across in the fifth second | 1,442, 1,376, 1,049 | 193, 193, 434 |

| `bench/traffic snapshot` | Safe after, s | The worst second's p99, ms | The first snapshot's backlog in the fifth second, ms |
|---|---|---|---|
| Before | 22.9, 18.6, 16.1 | 5,505, 2,556, 2,621 | 2,228, 1,114, 135 |
| Longer steps | 14.6, 11.8, 15.3 | 3,211, 3,277, 3,408 | 639, 1,245, 176 |
| And niceness 10 | 14.9, 14.2, 11.4 | 3,539, 2,884, 2,818 | 213, 176, 459 |

The longer steps give the machine room, and cost a calm second 11 ms. They do not lower a snapshot's worst p99.

The niceness is within the noise. Niceness 19 had looked better on another machine, in two pairs of runs, of which the host had disturbed one. Where Linux shares cores by sessions, a thread's niceness counts only against its own agent, and not against ranks.
Where it does count against ranks, it would delay the snapshots of a program that never sleeps. So it went. It may still pay on nodes that share cores by control groups, which we did not try.

## What is left

- **The threshold engages on the calm lab,** where an agent waits about 2 ms for a core. In a backlog it waits about 10. So 3 ms might keep both the 59 ms and the gain. It was not timed.
- Nodes that differ in their step can reorder frames by up to 36 ms, which may cost a needless repeat. The simulator's hosts never wake late, so it does not try that.
- A survey makes about 170 file calls that its keeper must answer, with the library's lock held. The console's own surveys, early in a job, stop a loaded rank for up to 200 ms.
- A rank that returns from a snapshot probes all its pairs, though its frames were held. At 2,000 ranks that should cost as much as 0.15 s of traffic.
- The stall of a join or leave, 0.24 to 0.33 s, is by itself the aim for the worst second. A program that calls `causeway_pending` still pays a round for open collective calls.
