# Slow output, late losses and false notes at 2,000 ranks

[The first run at scale](the-proof-at-scale.md) left these untraced. All figures are from its logs, unless they name the simulator.

## Lost nodes were given up after 5 to 6 s

[The short wait](giving-a-node-up.md) should have taken about 1.7 s for two of the three, which had a spare and 24 s of work at stake. The rehearsal on 16 machines had also taken 5 s each time, so scale was not the cause.

The wait is at least twice the longest stall from which one of the cloud's nodes has come back in the last two minutes. The leader took any node that had ceased to be late for one that had come back.
But a relay's kernel gives up a connection after 3 s with no acknowledgment, and a relay calls no node late whose connection has closed. So each dead node counted as a stall of nearly 3 s, and the next loss got the usual wait.
With a loss a minute, only the first could have had the short one. A paused node's kernel still acknowledges, and the simulator's dead nodes kept their connections, so neither showed it.

A stall now counts only if a relay still lists the node. For that a relay tells of closed connections before it tells who is late. The first try left that order as it was, and failed the test.

| The simulator, with connections that break after 3 s, and a loss a minute | Seconds from a death until all ranks run |
|---|---|
| Before | 4.1 |
| After | Under the test's 2.5 |

The logs do not record who was late, so this is a cause that the code and the simulator show, and that fits the run. It has not been tried on separate machines.
The run's first loss would have waited anyway: it had 67 s at stake, a move was under way, and its ranks went to no spare.

We first suspected the console, whose consent must come within half a second. Its whole undoing in those two rollbacks took 0.3 and 0.1 s.

## A day's output took 38 s, for 18

All 3.2 GB pass through home's relays to the console. These are the rates at which its machine took them in.

| Output | MB/s | Beside it |
|---|---|---|
| Undisturbed, first day | 140 to 220 | The hosts withheld 12, 2 and 1% of home's three relays' cores |
| The burst's first | 60 to 120 | They withheld 28, 46 and 6%. There was a notice, and at the end a snapshot |
| The burst's second, until a snapshot began | 155 to 165 | |
| The same, while that staged and froze | 45 to 110 | The console used 4 to 6 of its 8 cores, and 3 to 13 of its threads were waiting for one |
| Its replay | 160 to 170 | |

So a protected job can write at about the undisturbed rate, and the first day most likely met starved relays. What remains ours is that a snapshot in the midst of output costs the console two more cores, and halves the rate.
Nothing was changed. A snapshot that waited for the output's end would avoid that, and the next section's copying too.

## Taking the files back took 9 s

We had blamed the 20,000 small files. But most of their bytes had arrived before the snapshot, and the replay wrote only 1.3 GB, which is the day's record in the two shared files.
During the undoing the console used one core, and its machine wrote 1,311 MB and then 1,315. Each shared file had 1,311 MB, with two days' records.

A rollback destroys no byte, and sets a file aside whole if a quarter of it is undone. So it copied both, and one after the other. Files are copied in batches of 256, each dealt to threads in runs, and our guess is that the two were in one run or in different batches.

| Not built | Would save here |
|---|---|
| Start the largest files first, each on a thread | Half |
| Set only the undone part of a large file aside | Half, and less if that part is in many pieces, since each is synced |
| A file system that shares blocks, such as XFS or Btrfs | Nearly all. The copy already asks for that |

Each of the first two is half a percent of that burst, after a loss that follows a day's output, in code that we had agreed not to change.

## Words

| What was said | Why | Now |
|---|---|---|
| "cannot use the idle nodes on offer: a rank gave no profile" | A look at idle nodes met a snapshot amid output, and later a move. One missed reading ended the watch | A watch outlasts two. A look that fails beside a move or a snapshot is repeated in silence |
| A rank that opens no file "spends 67% of its time waiting for home to open, close or look at files" | It sleeps between messages, and was charged with all calls from its node. Which calls those were is not known; a snapshot's are our guess | It is charged no more than three times what its own calls would cost. With no such margin, a rank that polls for a file 200 ms away counted as waiting 20% of its time, and lost a note that was true |
| No time lost, beside 56 s of standstill | The traffic generator keeps to a clock, and makes up for each stop. Its progress shows no loss | The figure stays, and `report` says for how long snapshots held the ranks |
| "takes the job off 0 nodes ()" | It listed the nodes that had become free, and another job still held this one | It lists those that the job has left |
| A replay that never "has caught up" | The job ended first. In this run's own log, a second rollback came first, and the word came after that one's replay | `run` says that the replay has ended with the job |
