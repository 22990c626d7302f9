# Messaging

Causeway against MPICH 5 and Open MPI 5 from conda-forge, all on one `--open` lab, so that the peers can
reach every node over the same links.

    bench/messaging [--scenes wide domain node] [--callers c fortran python]

| | |
|---|---|
| Machine | A virtual machine with 32 AMD EPYC cores, which ran nothing else |
| Commit | 84ab7e9, with `--seconds 0.2`, and 1.2 across the wide area |
| Figure | The mean time of a call over a loop, on the slowest rank. Every call's result is checked |
| Runs | The median of three. Times between two ranks vary by a factor of two or more, with whether their cores share a cache |
| Peers | TCP between nodes. *Tuned* means the documented settings in `bench/peers.py`: the fewest rounds between nodes, and pinned ranks on one |
| Ratio | Causeway's time over the best peer's; under 1 is better |

## Across the wide area

24 ranks on 24 nodes in three domains, with a 60 ms round trip. Milliseconds a call. The peers ran tuned, at 0.1% loss,
once, at commit 6ac1f6c.

| Case | No loss | 0.1% | 1% | Target | MPICH | Open MPI | Ratio |
|---|---|---|---|---|---|---|---|
| Allreduce, 8 B | 32.1 | 32.1 | 32.1 | 33 | 62.1 | 46.6 | 0.69 |
| Allreduce, 64 KB | 32.9 | 33.0 | 33.3 | 36 | 182 | 112 | 0.29 |
| Barrier | 32.3 | 32.5 | 32.1 | 33 | 60.7 | 60.9 | 0.54 |
| Allgather, 1 KB | 32.4 | 32.3 | 32.4 | 35 | 98.4 | 123 | 0.33 |
| Alltoall, 256 B | 32.9 | 32.8 | 33.0 | 35 | 97.5 | 59.1 | 0.55 |
| Ring halo, 8 KB | **63.3** | **63.2** | **63.3** | 63 | 67.3 | 41.6 | **1.52** |
| 64 KB halo and 3 allreduces | **161** | **161** | **162** | 160 | 336 | 227 | 0.71 |

A halo takes a round trip because a send to another domain completes only when it is confirmed; the peers
complete it at once. The last case is then five crossings, or 150 ms of pure delay. Both lie within 2% of their targets, on one side or the
other with the machine. On a second one of the same kind, three runs of 3 s at 0.1% loss (862f1c7) met all four:

| | Confirmed | Target | `--sends buffered` | Target |
|---|---|---|---|---|
| Ring halo, 8 KB | 62.0, 62.0, 61.9 | 63 | 31.1, 31.2, 31.3 | 33 |
| 64 KB halo and 3 allreduces | 159, 159, 159 | 160 | 128, 128, 128 | 130 |

What one call costs at 0.1% loss. CPU covers ranks, daemons and the lab's links. Bytes are all that crossed
any link meanwhile, with headers, parity and heartbeats.

| Case | CPU, ms: Causeway | MPICH | Open MPI | Wide area, KB: Causeway | MPICH | Open MPI |
|---|---|---|---|---|---|---|
| Allreduce, 8 B | 50 | 1,569 | 1,201 | 12 | 62 | 16 |
| Allreduce, 64 KB | 116 | 5,032 | 2,958 | 500 | 26,678 | 1,694 |
| Barrier | 56 | 1,522 | 1,584 | 11 | 59 | 20 |
| Allgather, 1 KB | 64 | 2,601 | 3,160 | 79 | 498 | 468 |
| Alltoall, 256 B | 137 | 2,444 | 1,705 | 204 | 187 | 156 |
| Ring halo, 8 KB | 105 | 1,676 | 1,088 | 89 | 72 | 63 |
| 64 KB halo and 3 allreduces | 335 | 8,599 | 5,753 | 499 | 675 | 482 |

## Inside a domain

8 ranks on 8 nodes. Microseconds a call; in each run, a peer's figure is the better of its default and tuned settings.

| Case | Causeway | Its range | MPICH | Open MPI | Ratio |
|---|---|---|---|---|---|
| Allreduce, 8 B | 39.4 | 35.8 to 47.3 | 53.7 | 57.8 | 0.73 |
| Allreduce, 64 KB | 131 | 125 to 136 | 294 | 164 | 0.80 |
| Allgather, 1 KB | 42.3 | 41.5 to 43.6 | 117 | 67.2 | 0.63 |
| Ring halo, 384 B | 24.8 | 22.9 to 25.2 | 62.3 | 31.9 | 0.78 |
| Ring halo, 8 KB | 31.5 | 31.3 to 32.2 | 66.3 | 45.7 | 0.69 |
| The same, as a strided type | 33.1 | 32.7 to 34.6 | 71.4 | 62.2 | 0.53 |
| Ring halo, 64 KB | 135 | 118 to 138 | 110 | 94.0 | **1.44** |
| 1,000 sends of 64 B | 1,259 | 1,066 to 1,283 | 9,647 | 9,969 | 0.13 |
| Round trip, 8 B | 21.5 | 20.4 to 23.0 | 20.5 | 20.7 | **1.05** |
| Round trip, 4 MB | 2,994 | 2,898 to 3,031 | 5,561 | 6,152 | 0.54 |

The 64 KB halo is bound by the cost of each byte: Causeway encrypts and the peers do not, and it sends datagrams where TCP takes a whole
message in one call. Only the peers' tuned settings beat it clearly; with their defaults they take 110 to 207 µs. The 8 B round trip is two system calls
each way for every library, and the three libraries' ranges overlap.

## On one node

8 ranks on 8 cores. Microseconds a call, as above. *Rewritten* means that the sender changes every cache line before each call,
and not one word a page.

| Case | Causeway | Its range | MPICH | Open MPI | Ratio |
|---|---|---|---|---|---|
| Allreduce, 8 B | 1.55 | 1.53 to 2.29 | 1.73 | 2.11 | 0.90 |
| Allreduce, 64 KB | 39.3 | 35.9 to 60.9 | 52.8 | 87.8 | 0.74 |
| Allreduce, 4 MB | 3,426 | 3,159 to 4,286 | 4,037 | 4,297 | 0.85 |
| Barrier | 1.59 | 1.48 to 2.24 | 1.73 | 1.84 | 0.92 |
| Broadcast, 1 MB | 286 | 256 to 361 | 570 | 1,087 | 0.50 |
| Allgather, 1 KB | 4.51 | 4.36 to 6.61 | 10.1 | 14.3 | 0.45 |
| Alltoall, 256 B | 3.33 | 3.24 to 4.87 | 16.1 | 4.26 | 0.78 |
| Ring halo, 8 KB | 7.74 | 7.48 to 7.98 | 17.3 | 13.4 | 0.58 |
| The same, as a strided type | 9.22 | 8.57 to 11.0 | 1,914 | 14.6 | 0.63 |
| Ring halo, 8 B | 1.31 | 1.25 to 1.67 | 3.79 | 1.03 | **1.27** |
| The same, as two `MPI_Sendrecv` | 1.25 | 1.24 to 1.39 | 5.66 | 1.50 | 0.83 |
| 1,000 sends of 64 B | 662 | 612 to 715 | 1,893 | 839 | 0.79 |
| Round trip, 8 B | 0.95 | 0.40 to 0.99 | 3.54 | 0.97 | 0.98 |
| Round trip, 1 KB | 1.78 | 0.48 to 2.02 | 4.56 | 2.00 | 0.89 |
| Round trip, 8 KB | 3.92 | 3.39 to 4.42 | 11.8 | 9.24 | 0.42 |
| Round trip, 128 KB | 23.5 | 22.8 to 28.1 | 41.6 | 32.5 | 0.72 |
| Round trip, 4 MB | 624 | 577 to 751 | 1,179 | 1,480 | 0.53 |
| Round trip, 128 KB, rewritten | 24.4 | 23.1 to 33.5 | 81.5 | 77.9 | 0.31 |
| Ring halo, 128 KB | 78.8 | 72.5 to 79.8 | 71.3 | 71.9 | **1.11** |
| The same, rewritten | 95.5 | 90.5 to 120 | 109 | 108 | 0.88 |

| Miss | What bounds it |
|---|---|
| Halo of 8 B | Posting and ending four requests, in no function above a few percent. The same exchange as two `MPI_Sendrecv` has none, and wins |
| Halo of 128 KB | The peers read the sender's memory, and find unchanged lines in their own cache. Rewritten, it is no miss |

In one of the three runs Causeway was also 11 to 25% behind on the 8 B allreduce, the barrier, the all-to-all and the rewritten halo.

## Against release 0.3.0

The tables above are from 0.3.0's code. These are from commit 5637f7d, in turn with 0.3.0 on a machine of the same kind that ran nothing else: the median and range of three runs of
`bench/programs/messaging.c`, 0.1 s a case on a node and 0.2 s between nodes, in microseconds. MPICH is 4.0.2, with its defaults. Bold medians are over 5% worse than 0.3.0's.
The machine's host was busy during two of the new runs and one of the old, which favours 0.3.0.

| Case | Ranks | Causeway | 0.3.0 | MPICH |
|---|---|---|---|---|
| Allreduce in place, 20 MB | 4 on a node | 10,500 (8,830 to 13,400) | 44,300 (41,900 to 51,200) | 12,300 (12,000 to 12,500) |
| 4,000 outstanding `MPI_Iallreduce` calls | 4 on a node | 13,900 (10,200 to 14,000) | 51,900 (43,200 to 54,200) | |
| 8,000 unexpected messages, last first | 4 on a node | 5,940 (4,650 to 6,630) | 146,000 (121,000 to 147,000) | |
| Four threads' 4,096 messages each way | 2 on a node | 46,200 (43,300 to 52,400) | 57,400 (56,800 to 79,200) | 33,300 (32,500 to 41,700) |
| Four threads' 1,000 round trips each | 2 on a node | 106,000 (100,000 to 120,000) | 260,000 (250,000 to 278,000) | 34,900 (31,600 to 39,000) |
| 1,000 probes that find nothing | 4 on a node | 71.9 (41.5 to 89.1) | 81.3 (65.8 to 137) | 27.4 (26.6 to 53.0) |
| Allreduce, 8 B | 8 on a node | **2.29** (2.26 to 2.30) | 1.99 (1.85 to 2.25) | |
| Allreduce, 64 KB | 8 on a node | **61.3** (50.9 to 70.1) | 55.0 (46.8 to 59.6) | |
| Barrier | 8 on a node | **1.97** (1.88 to 2.29) | 1.64 (1.51 to 2.13) | |
| Broadcast, 1 MB | 8 on a node | **592** (578 to 599) | 526 (426 to 577) | |
| Alltoall, 256 B | 8 on a node | **4.33** (4.25 to 4.52) | 3.79 (3.33 to 5.27) | |
| Ring halo, 8 B | 8 on a node | **1.85** (1.58 to 2.14) | 1.61 (1.16 to 2.04) | |
| The same, as two `MPI_Sendrecv` | 8 on a node | 1.37 (1.24 to 1.59) | 1.43 (1.19 to 1.49) | |
| Ring halo, 8 KB | 8 on a node | 7.50 (6.91 to 7.82) | 7.29 (7.04 to 7.72) | |
| Ring halo, 128 KB | 8 on a node | 231 (223 to 325) | 245 (218 to 254) | |
| 1,000 sends of 64 B | 8 on a node | **730** (697 to 778) | 691 (639 to 777) | |
| Round trip, 8 B | 8 on a node | **0.94** (0.51 to 1.03) | 0.63 (0.60 to 0.82) | |
| Round trip, 8 KB | 8 on a node | **5.05** (4.21 to 5.13) | 3.90 (3.86 to 7.71) | |
| Allreduce, 8 B | 8 nodes | **53.2** (36.5 to 63.7) | 37.0 (36.6 to 51.4) | |
| Allreduce, 64 KB | 8 nodes | **256** (201 to 264) | 208 (181 to 233) | |
| Ring halo, 384 B | 8 nodes | **31.0** (26.1 to 40.4) | 29.5 (22.5 to 39.3) | |
| Ring halo, 8 KB | 8 nodes | **52.2** (38.3 to 59.4) | 45.9 (33.1 to 50.4) | |
| Ring halo, 64 KB | 8 nodes | **194** (190 to 221) | 173 (158 to 199) | |
| 1,000 sends of 64 B | 8 nodes | 1,540 (1,520 to 1,670) | 1,850 (1,680 to 1,860) | |
| Round trip, 8 B | 8 nodes | **19.4** (17.8 to 24.4) | 17.8 (17.7 to 22.1) | |
| Round trip, 4 MB | 8 nodes | **4,590** (3,890 to 5,560) | 3,830 (3,820 to 5,660) | |

In the one pair of runs on a calm host, the small collectives on a node were 15 to 28% behind, and 64 KB between nodes 11 to 23%. The cause on a node is not known. Between nodes, each datagram has a tag of its own,
which takes the cipher from 3% of a 64 KB halo's time to 9%. The round trip on a node takes about 0.5 or 1 µs in either release, with whether the cores share a cache.

## Fortran and Python callers

Microseconds a call at commit 862f1c7: Causeway / MPICH / Open MPI, with default settings. Python is mpi4py on NumPy arrays.

| Case | Fortran, one node | Python, one node | Fortran, one domain | Python, one domain |
|---|---|---|---|---|
| Allreduce, 8 B | **2.04** / 1.92 / 2.09 | 4.35 / 11.1 / 4.56 | 38.9 / 52.9 / 50.8 | 40.0 / 53.1 / 55.0 |
| Ring halo, 8 KB | 7.57 / 17.8 / 15.8 | 13.2 / 27.2 / 20.0 | 32.9 / 70.1 / 44.2 | 37.6 / 75.8 / 52.2 |
| The same, strided | 9.69 / 1,902 / 14.6 | 15.8 / 1,892 / 21.7 | 33.1 / 72.5 / 59.8 | 40.0 / 79.0 / 71.6 |
