# Small messages on one node

## The problem

An 8 B round trip took 1.40 µs against Open MPI's 0.51, and an allreduce 5.4 against MPICH's 1.4. A profile had no hot spot.
Each message passed through a request, a posted receive, a poll of every ring and a queue of completions, and each collective
added two boxed tasks and four allocations.

## Options

| Option | Verdict |
|---|---|
| Skip numbers, kept copies and confirmations between neighbours, until a detach needs them | Reasoned. The ring would hold the only copy, so a move, a new agent and a leave would each need a second protocol. And these costs can be paid after the frame has left |
| Slots in shared memory for each communicator | Reasoned. One cache miss for three, but again state outside the rank's heap |
| **The same records, with no request** (chosen) | Nothing new can be lost, since either call may decline and has then changed nothing |

A send writes its frame first and its kept copy second. A blocking receive is not posted: if no posted receive could take
its message, it watches the sender's ring alone and copies from there. A blocking collective takes its plan's steps on
the caller's stack for as long as each ends at once, and becomes a task at the first that does not. There is still one
executor. Watching one ring also leaves the early messages of later rounds in their rings, where they used to be copied out.

Two runs of each on a shared machine, 8 ranks, microseconds:

| | Before | After | Open MPI | MPICH |
|---|---|---|---|---|
| Round trip, 8 B | 0.98, 0.92 | 0.71, 0.72 | 0.72, 0.90 | 2.13, 2.94 |
| Allreduce, 8 B | 4.67, 2.31 | 1.43, 1.36 | 1.64, 1.98 | 1.37, 1.61 |

## The machine matters more than the library

A bare C program that passes 64 B back and forth took 0.17 µs on some pairs of cores and 0.65 on others: those that share a
last-level cache, and those that do not. The virtual machine hides which is which. So one run against one run says little,
and part of the first gap was that.

The same program showed where 8 KB lost its time. Round trips in microseconds, medians of 15, far cores / near cores:

| | 1 KB | 8 KB | 16 KB |
|---|---|---|---|
| Copy in, copy out | 1.80 / 0.48 | 9.0 / 2.3 | 17.5 / 4.7 |
| The writer prefetches its next lines | 1.77 / 0.50 | 8.6 / 2.4 | 17.9 / 4.9 |
| In pieces of 2 KB, so that the copies overlap | 1.81 / 0.50 | 9.5 / 2.5 | 18.3 / 4.8 |
| Read from the sender's memory, which has not changed | 4.1 / 3.0 | 4.9 / 3.8 | 6.1 / 4.9 |
| The same, after the sender has rewritten it | 4.3 / 3.0 | 11.6 / 5.4 | 23.1 / 8.9 |
| **Non-temporal stores** (chosen) | 1.11 / 1.00 | 2.4 / 2.2 | 3.9 / 3.7 |

We expected prefetching and overlap to help, and neither did: changed lines pass between far cores at about 2 GB/s, however they are
asked for. Through memory they go four times as fast. So records of 1 KB and more are streamed, on AMD processors only, since
no other was measured. Bounds of 200, 500 and 2,000 B were tried in the library, and each won some cases and lost others.

The fourth row is a trap. The benchmark changed one word a page, so a receiver that reads the sender's memory found most of
it in its own cache. The cases named `fresh-` rewrite every line. With streaming, two copies then beat one
(medians of three, shared machine):

| Round trip, µs | Read from the sender | Streamed through the ring | Open MPI |
|---|---|---|---|
| 128 KB, unchanged | 31 | 26 | 29 |
| 128 KB, rewritten | 106 | 28 | 104 |
| 4 MB, rewritten | 1,186 | 792 | 2,558 |

The ring needs the sender's processor, so the receiver chooses it only while the sender polls on a core of its own.

## Old against new

In turn on a machine that ran only the benchmark, microseconds, three runs each:

| 8 ranks on one node | 97e528d | 8476aeb |
|---|---|---|
| Allreduce, 8 B | 4.01, 5.83, 3.72 | 2.31, 2.22, 2.16 |
| Allreduce, 64 KB | 68.8, 79.3, 86.0 | 56.7, 56.2, 60.6 |
| Allreduce, 4 MB | 4,069; 5,147; 4,689 | 5,998; 6,375; 5,500 |
| Barrier | 4.32, 4.08, 3.91 | 2.02, 2.08, 1.76 |
| Broadcast, 1 MB | 647, 685, 649 | 371, 463, 438 |
| Alltoall, 256 B | 9.23, 9.21, 9.00 | 5.45, 5.61, 5.80 |
| Ring halo, 8 KB | 9.95, 11.9, 11.6 | 8.34, 8.47, 8.11 |
| Round trip, 8 B | 1.25, 1.25, 1.25 | 0.47, 0.50, 0.92 |
| Round trip, 8 KB | 3.88, 3.04, 5.86 | 6.55, 3.97, 4.05 |
| Round trip, 4 MB | 1,507; 1,475; 1,604 | 778; 894; 1,389 |

The 4 MB allreduce became slower, which the shared machine had not shown (3,493 µs through the ring, against 3,661 before and 5,287 with streaming but no ring for payloads). We suspect
that eight ranks which all stream at once run short of memory bandwidth, but have not measured that. The 8 KB round trip gained nothing
here: its old times are those of cores that share a cache.

## The next round

| Tried | Verdict |
|---|---|
| A wait for a few neighbours watches their rings alone; all-to-all and allgather keep their plans, and a long call its scratch | Kept (`2118e74`) |
| Streaming only from 6 KiB | Kept. At 1 KB it doubled the time between cores that share a cache |
| Fetching a neighbour's ring for writing when a receive from it is posted | Kept (`8f9a6c1`) |
| Four ranks a round in an allreduce (`cf6a2b3`) | No gain at 8 B, and a third slower at 16 KB |
| Reading exchanged payloads from the sender (`1ef9c0a`) | Won only on memory that had not changed |

In turn, as above:

| 8 ranks on one node | 3ed6337 | 862f1c7 |
|---|---|---|
| Allreduce, 8 B | 2.00, 2.39, 2.14 | 2.49, 2.25, 2.12 |
| Allreduce, 64 KB | 64.1, 60.7, 55.7 | 49.2, 44.5, 49.5 |
| Allreduce, 4 MB | 8,296; 5,969; 4,987 | 5,931; 5,640; 5,318 |
| Alltoall, 256 B | 5.28, 5.60, 4.87 | 3.63, 4.07, 4.09 |
| Ring halo, 8 B | 2.37, 2.36, 2.37 | 1.78, 1.71, 1.56 |
| Ring halo, 128 KB | 145, 134, 136 | 107, 121, 113 |

The shortest and longest allreduces did not change. They now beat the peers in the published table only because that was taken on another day's cores, which is why every table has the peers beside it.

## What still loses

- A halo of a few bytes, which still has requests. We blamed the fence after each send, which checks whether the receiver sleeps. But a bare exchange of two lines
  takes 0.34 µs without it and 0.40 with it. In a profile a quarter of the samples lay in posting and ending the four requests, in no function above 2.5%.
- A long halo of unchanged memory, for the reason above.
