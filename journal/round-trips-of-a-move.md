# The round trips of a move, and of a model's day

## The problem

A stall of `grow` or `shrink` was 4.5 to 6.1 times its link's time in [the reference cycle](timing-after-the-port.md). A machine that is too busy for timing can still count round trips.
Twelve ranks of `examples/coupled`, with 8 MB each and the cycle's habits, went from two home nodes to six in two clouds and back, on links of 400 ms. Each had a shared record open, and rank 0 its history too.

    CAUSEWAY_LOG=info,causeway_agent::timeline=debug,causeway_files=trace

With that, the registrar's log, the agents' steps and each file call that reached home can be sorted by time. A node trusts an answer for a second, which is only two and a half of these round trips, so a few calls are repeated here that would not be at 60 ms.

## The way out

The stall was 13 round trips: 5.17 and 5.19 s in two runs.

| Round trips | For | Now |
|---|---|---|
| 3 | From the stop until the image has arrived: the order to fetch it, the offer, the answer, the bytes | As before |
| 1 | Asking home about the program, which the restorer then maps from the node's store | Not asked once the store has it |
| 1 | The keeper's `stat` of the job's directory, if that lies under `/tmp` | It only opens it, with `O_PATH` |
| 4 to 5 | Entering the directory, and opening the files again | As before |
| 1 | The vote and the verdict | As before |
| 2 | After the verdict: opening the program for `/proc/self/exe`, whose first open on a node waits for home | The agent opens it while the move is staged |

Together the three changes made it 3.91 s, in one run. They also serve rollbacks and drains in a cloud, which was not counted.

## A forcing file

The model opens its forcing every twelfth step, reads its part of the next record, and closes it. The name costs a round trip, since a message has come in between. The record then cost one more, or two.

- Reading ahead belongs to an open file, and no open file saw more than one read. So each new block was fetched when it was needed.
- Home supplies a file's blocks only while it is open. The open does not wait, so the request for the block raced it by another path, and failed if it won. The node then read from home.

The node now keeps where each thread's last runs of reads in a file began. If a run has advanced by the same distance twice, it fetches the next two, under a handle of its own. This changes no answer: a block belongs to one version of a file, and the name is still asked for.

In the test's 40 steps, each with a new block, rank 0 waited 81 times before and 44 times after, in each of three runs at 20 ms.

| Not built | Why |
|---|---|
| Keeping a file's blocks on offer for a while after its last `close` | It holds a descriptor at home for every file that is read, and on NFS a hidden name |
| Sparing the name's round trip | A message would have to say whether its sender, or anyone that it has heard from, has changed or seen a change to any file. A mistake there is a stale answer |

## A day

| Round trips | For | |
|---|---|---|
| 2 | The output directory, and then its free names | 1 on later days |
| 5 | Five files with `O_EXCL` for each rank | Needed, since a process outside the job may want the name |
| 1 | The last files, and the shared record, before the next message | Needed |
| 4 | Blocking sends to the coupler | Needed, unless sends are buffered |

Plain creations, writes and closes waited for nothing.

### Exclusive creations and renames go in rounds

A node's two ranks made their five files side by side, and still took nine round trips. Each answer from home may bring news, so it makes the node doubt what it knows. One rank's creation thus sent its neighbour's next `fstat`, and its lookup of the directory, home again.

Such changes now go home in rounds (`remote/rounds.rs`), so that a node's ranks are answered together and doubt together. The cost is that a change which just misses a round waits for up to one more round trip.

| | Before | After |
|---|---|---|
| Round trips for the day's five files, two ranks a node | 9 | 5, once 6 |
| The day's step at 200 ms | 3.80, 3.38 s | 2.94, 2.80 s |
| `bench/console`, seconds for five exclusive files: 2 ranks a node | 2.06, 1.88 | 1.89, 1.89 |
| The same, 8 ranks | 2.31, 2.32 | 2.19, 2.17 |
| For five renamed files: 2 ranks | 2.08, 2.08 | 1.89, 1.86 |
| The same, 8 ranks | 3.40, 2.90 | 2.03, 1.91 |

These are debug builds on a busy machine, with `--only exclusive --only renamed --nodes 2 --awaited-files 5 --rtt-ms 200` for the benchmark.

| Not built | Why |
|---|---|
| Doubt for each rank, and not for the node | Ranks of a node share memory, so one can learn what another has seen with no call that we notice |
| Answering `O_EXCL` before home has | A lock file would have two winners |
| Renewing the neighbours' files with each creation | The cost grows with the square of a node's ranks |

## A tester's record

A tester (a model) that wrote none of this ran nine ranks on four nodes of three domains, with default settings, on a busy machine. It found no wrong answer. Its checks failed once the locks or the writer were left out.

| Each round | Rounds | Faults |
|---|---|---|
| A counter under a lock by `O_EXCL`, `mkdir`, `link` or `rename`; renames onto one name, with and without `RENAME_NOREPLACE`; exclusive and plain creations of one name; tasks claimed by renaming; a log that is rotated | 24 calm, 30 with faults | A cut, a relay's death, a move, an agent's restart, a node's loss |
| Removed lock files under `flock` and `lockf`; three threads a rank; a timer's signal every 7 ms; renaming another rank's open log | 10 | A cut, a node's loss |
| Ten strided records, while a rank at home or in a cloud changes the next one before a message: by `pwrite`, a mapping, a rename, removal, truncation, or with the old times put back | 12 calm, 18 with faults | As in the first row |
| A program that is replaced with the same size and time, or removed, between cloud moves | 1 each | A node's loss |

Changes by a process outside the job were not tried. A job whose ranks nearly always hold a removed lock file open gets few snapshots, and is warned.

## What is left

- A mover's stop on a cloud node costs 4 to 8 round trips for its open files. A snapshot's stop answers these from the cache and checks them later, and a move could too.
- At 60 ms, with 16 ranks of 66 MB on a busy machine, the images had arrived after 1.59 s. The restore began at 1.92 s, once the move was safe, and took 0.33 s. It could overlap that wait.
- The order to fetch could go a round trip sooner. A direct move home waits one for the source's vote.
- A snapshot's lookups use up a directory's wish for its free names, which costs the next day one round trip.
- `grow` watches first: about 2.7 s for the survey, and 8 s for the speed. If they overlapped, the survey would bias the speed.
- `shrink` holds the cloud nodes until a snapshot at home is complete. The move's images could serve as home's copy.
- The 0.2 s by which stalls grew after 220ca439 was not traced.
