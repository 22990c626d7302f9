# Moves at link speed

## The problem

On a 10 Gbit/s link, one rank of 1 GB stalled for 1.5 to 2.2 s against a target of 2.0, four for 5.5 to 8.9 s against 5.0, and 500 ranks of
20 MB for 21 to 23 s against 12. With UDP blocked, 1 GB did not finish in 30 s. The guess was that the agent's one network thread
bound them all. They turned out to have different causes. Figures are from an idle machine of 32 virtual cores unless marked.

## The first move was the slow one

Four moves of 4 × 1 GB in a row took 6.65, 3.94, 4.20 and 4.11 s. A profile of the whole machine showed the restorers using about three cores in
the first and one in the others, and half of all their time in clearing new pages. A virtual machine's host backs memory when it is first touched, and a fresh
cloud node is just that case.

The restorer now faults each long run in on up to eight threads, and reads behind them. The next runs gave 1.36, 1.59, 1.31 and 1.50 s
for one rank, and 4.13, 4.09, 5.56 and 3.97 s for four. Touching the memory while the ranks still run was the alternative. It would only move the
wait to before the stall.

## 500 ranks: too many senders

The machine was 40% idle, and the link carried 4.5 Gbit/s. Two guesses were wrong:

- *Congestion control.* The links' traces showed an allowed rate of about 700 MB/s each, while they delivered 150 to 340.
- *The relays lose the processor to the nodes.* Raising their priority gave 18.0 and 17.0 s against 20.9 and 19.2.

The same bytes from 32 nodes instead of 125 took 13.2 and 12.0 s. And the agents' connection threads used four times as much processor time a byte as
with one sender, mostly in sleeping and waking. A relay shares 6 ms of queue among all busy agents, so each of 125 has credit for one piece at a time,
and nothing on the way can batch.

| Option | Verdict |
|---|---|
| A larger least window | Not built. 500 nodes would queue 128 MB in each relay |
| The relay grants credit in large turns | Not built. It needs a request for credit and an expiry, in the path that all traffic takes |
| **A node waits for the one 16 places before it** (chosen) | One stream between two agents of a domain, and no wide-area round trip |

All ranks still stop at once, and the first 128 KiB of each image goes at once, so restorers start and open their files in parallel. A node that leaves
its stream idle for 250 ms passes its turn on, or images whose pages had gone ahead would be copied 16 at a time over an empty link.

The two commits were run in turn, three times. The host withheld 6 to 15 cores during the first two rounds: the old commit did not finish either, for a reason that was not
recorded, and the new one took 12.9 to 22.4 s. In the quiet round the old took 16.8 and 16.7 s, and the new 13.0 and 13.7 s with 15% less processor time.
That still missed 12 s.

## UDP blocked: a burst taken for a queue

On a shared machine 1 GB took 10 to 24 s. The relays' queues were empty and nearly every TCP connection was waiting for data, so the stream's own window was
the bound. When TCP repairs a loss, the relay releases megabytes in order at once. Its queue to the target passed 4 MB for an instant, which
told the stream to slow down, again and again. Marking only a queue that has stood for 40 ms gave 2.1 to 2.6 s on the same cores.

## A crawl half-way

At `54c5947`, 4 × 1 GB took 4.5 to 7.1 s, where it had taken about 4.1. We suspected the link's rate control and a new hash of each page, and ruled out the marks above because
the relays dropped nothing. It was the marks: [the wrong end answered them](streams-over-relays.md#who-answers-a-mark), and the stream's window fell to its least for 3 s.

## Round trips after the last page

With a served directory, a restorer entered the directory, named its program and opened its files only once its pages were in: four round trips, with the link idle. It now does those on other threads
while the pages arrive (`3f32376`). On the way home the image no longer waits for the rank's output and writes either. And a restorer faults its memory in only when its turn has come, since 500 that all
did so at once took the cores from the 64 that were receiving.

## The sum

With those and [the link's changes](wide-area-link.md), in turn on a machine that ran nothing else. Stalls out and back, in seconds:

| | `3ed6337` | `84ab7e9` |
|---|---|---|
| 4 × 1 GB | 6.97, 4.51; 5.21, 4.86; 4.38, 5.36 | 4.32, 4.52; 3.83, 3.89; 3.94, 3.99 |
| 500 × 20 MB | 19.1, 14.5; 12.7, 12.3; 11.5, 11.9 | 12.0, 12.9; 10.3, 10.5; 10.9, 10.9 |
| 16 × 20 MB | 0.42, 0.54; 0.42, 0.47; 0.42, 0.47 | 0.62, 0.54; 0.40, 0.47; 0.40, 0.59 |
| 1 × 1 GB, UDP blocked | 2.19, 2.31; 2.19, 2.19; 2.09, 1.99 | 1.95, 1.98; 1.92, 2.14; 1.94, 1.95 |

Small moves gained nothing, and two of six were worse. For TCP we tried 72 connections in place of 24, which changed nothing. Then a control with no Causeway in it (`bench/cold-tcp`) got the same rate as
a move, so we stopped there.
