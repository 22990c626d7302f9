# Scale on one machine

    bench/scale [start] [join] [move] [communicators] [memory] [traffic] [loaded]

2,000 ranks on 500 lab nodes, a quarter at home, on an otherwise idle machine of 32 AMD EPYC virtual cores. Links
have a 60 ms round trip, 0.1% loss and 10 Gbit/s. Ranks, agents, relays and the links' delay line all share those
cores, so figures that need processor time are worse than on [separate machines](machines.md).

| What | Target | Measured | |
|---|---|---|---|
| Start, to the end of the first barrier | 5 s | 0.94 to 1.07 s | met |
| `join` 500 ranks to 1,500, under traffic | 2 s | 0.88 to 1.01 s | met |
| Its stall | 300 ms | 210 to 240 ms | met |
| `leave` 500 | 1 s | 0.71 to 0.94 s | met |
| `join` and `leave` with a relay killed half-way | 1 s more | 1.04 to 1.11 and 0.85 to 1.08 s in all | met |
| `move` 500 ranks of 20 MB: the stall | 12 s | Out 12.6, 11.5, 11.3 s; back 11.1, 11.3, 11.3 s | missed in 1 of 6 |
| Memory of a rank, with 200 and 2,000 ranks | 4 MB | 0.7 and 0.9 MB | met |
| Of an agent | 50 MB | 4.9 and 5.7 MB; at its peak 30, and 74 in that move | missed while ranks move |
| Of a relay | 256 MB | 25 and 26 MB; at its peak 49, and 184 in that move | met |
| Allreduce | 45 ms | 42.7, 45.3, 41.4 ms | missed in one run |
| `MPI_Comm_split` | 100 ms | 56, 58, 55 ms | met |
| `MPI_Comm_dup`, `MPI_Cart_create` | 100 ms | under 0.1 ms: they send nothing | met |
| Messages a second in all, with p99 under 50 ms | 20 million | See below | missed |

These are three runs of commit `84ab7e9`, each with three starts, joins and leaves. [Moves](moves.md) says what bounds a move.

- The elastic program made 4.4 steps a second, and a join or leave waits for its next barrier. That wait is in the
  total and not in the stall. The longest step around a resize was 317 to 500 ms.
- A whole `move` of 500 ranks took 1.0 to 1.7 s longer than its stall.
- The first two figures for memory are private and shared pages, on one node and one relay, while the elastic program runs. A peak is the largest resident
  size of any daemon, with about 20 MB of program text. The median agent peaked at 36 MB in the move.

## Traffic

    bench/traffic [steady|large|peers|relays|overload|stopped|resize|carriers]

In `examples/traffic.c` each rank sends to all others, so its frames are [deferred](../../docs/network.md#deferred-frames). A rate is held if the last ten seconds of a minute are as good as the first.
Processors bound the lab: each wake-up of one of its hundreds of processes finds cold caches. The runs below are shorter than a minute.

| Row | Target | Measured | |
|---|---|---|---|
| `steady`: 256 ranks on 128 nodes | 10,000 a second each | Held in two of three runs of 5 s | |
| Its p99 across | 60 ms | 127 and 143 ms; 1,150 in the run that was not held | missed |
| Its processor time a message | 3 µs | 9.0 to 9.8: ranks 4.3, agents 3.5, relays 1.7 | missed |
| `peers` †: the highest rate of 8 ranks, in runs of 4 s | Twice the better peer's | 60,000 a second, at a p99 of 60 ms across. MPICH held 22,500 and 35,000 in two searches, and Open MPI 20,000 | missed against MPICH's better run |
| `stopped` †: 64 ranks at 3,000 a second | The usual p99 within 2 s | 2 s. Senders stall at 8,192 open sends meanwhile, so goodput is 64% | met, but not 90% |
| `overload` †: 64 ranks, 20,000 a second for 8 s | The same | Goodput is 165% of that at 10,000. The p99 reaches 5 s, and was not back after 8 | missed |
| `resize` †: 16 of 64 ranks at 500 a second, a relay killed | 3 s and 2 s; no message 1 s late | 0.54 and 0.75 s; 0.56 s at worst, and the ledger is exact | not run at 2,000 ranks |

Rows marked † are single runs on a machine that other work had loaded three to six times over, and all but `peers` used a development build. In an overload the busiest ranks are short of processor time, and hold as many seconds of
messages as their credit allows. `large` has no figure: at half its size, on a machine loaded thirty times over, [the links fell to their floor](../../docs/network.md#the-link).

## Relays behind a slow port

    bench/scale move --port-mbit 1000

Each relay has one port of 1 Gbit/s for all that it sends. In one run of `862f1c7`, 500 ranks of 20 MB stalled for 34.5 s going out and 31.6 s coming back,
where the ports alone need 27. Relays peaked at 159 MB and agents at 60.
