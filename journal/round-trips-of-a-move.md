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
| 10 | Five files with `O_EXCL` for each of a node's two ranks, in turn | Five are needed, since a process outside the job may want the name |
| 1 | The last files, and the shared record, before the next message | Needed |
| 4 | Blocking sends to the coupler | Needed, unless sends are buffered |

Plain creations, writes and closes waited for nothing.
