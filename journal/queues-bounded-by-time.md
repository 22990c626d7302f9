# Queues that are bounded by time

## The problem

A tester (a model) traced a leave of 11 to 19 s on an overloaded link. Each of its crossings waited about a second, in the rank's outbox and in its pair's backlog. The same tester found three more faults.

- A scattering rank's message of 20 KB did not cross at all while small ones filled the link. Its chunks spend the small lane's credit, but their outbox was drained last.
- A rank that stopped for a snapshot lost frames: 24,349 in one run.
- The benchmark left out what was late, so none of this showed in its p99.

[Votes that overtake](votes-that-overtake.md) has the rest of the cure.

## Outboxes take turns

| Option | Verdict |
|---|---|
| Keep chunks in the bulk lane | It cured the case for the tester. But deferring them is what keeps a scattering rank from dialling every node |
| Rotate the order with each round | Reasoned. Most rounds have no credit, so the rotation can fall in step with the grants |
| Sort by bytes served | Reasoned. Outboxes for different domains are served at different rates, so a new one would take everything for long |
| **An outbox keeps its place until it has given 16 KiB** | Chosen. Only bytes end a turn, and a quiet outbox drifts to the front |

Three outboxes that share one credit each get over a quarter of it, whatever the rhythm of the grants. Counting a turn in ring lines gave 60-byte frames only 21%, so it counts bytes.

## An outbox holds 25 ms

A rank reads no clock on its way to a ring, and does not know the link. So the agent measures what it takes from an outbox that it has had to refuse, and writes a bound beside the ring's head.
The rest waits in the pairs, which send 1 KiB each in turn, leavers' first. A pair that waits may no longer pass the queue with each new send.

These are virtual milliseconds from `scenarios/full_link.rs`. One rank offers a link of 3.6 Mbit/s half as much again, in 16 pairs, and a crossing takes 30 ms. Each change was switched on by itself.

| | 4 KB in a quiet pair | A leaver's drain | 1,000 messages beside a pair that posts all the time |
|---|---|---|---|
| Before, with an outbox of 550 ms | 605 | 615 | 2,232 |
| The bound alone | 80 | 94 | 3,366 |
| Turns alone | 605 | 615 | 936 |
| Leavers first alone | 605 | 610 | 2,232 |
| The bound and turns | 80 | 94 | 936 |
| All three | 80 | 85 | 936 |

So the bound alone harms a burst, and needs the turns. Leavers first saves about one round of turns. On a real ring, the longest wait is 24 ms at 1 to 20 frames a millisecond, with nothing of the link unused.
What a ring held before its link slowed down still has to drain: 256 KiB take 1.5 s at the lowest of those rates.

### What went wrong

On a lab the first build was worse than the old one. This is `bench/traffic steady --ranks 24 --relays 2 --mbit 32 --seconds 4 --snapshots off --tick-ms 2`, which is just past the links' rate.
Development builds ran side by side on a machine loaded about three times over, four runs to a lab. The last two builds also have other changes of the same hour.

| | p99 across, ms | p99 of a halo and reduction, ms | An agent's wake-ups a second |
|---|---|---|---|
| Before, three labs | 508 to 1,966 | 1,180 to 3,080 | 267 to 1,791 |
| The first build, three labs | 360 to 2,556 | 786 to 2,884 | 1,674 to 7,639 |
| With turns in proportion to a pair's backlog, one lab | 1,409 to 1,868 | 1,212 to 1,901 | 3,108 to 4,965 |
| **Equal turns, and a ring at its bound rings nobody**, one lab | 336 to 1,147 | 803 to 1,475 | 273 to 483 |

Our guess was that equal turns starve the hot receiver's pair, whose messages then make the p99. Weighted turns did not help, so that was not shown. The wake-ups were: each refused frame rang an agent that could take nothing.
The ranges overlap, so the lab shows no gain in the messages' p99. None should be expected, since the backlog only moves.

The fence had the same fault in another form. Once it held one frame, all later ones joined its queue of 4 MiB, which a full outbox never let empty. It now refuses frames while it waits only for room. That was reasoned, and not measured.

## A stopped rank's frames

Its frames were lost in three places: what waited for its full inbox was freed, it often came back to another slot and so left its rings unread, and all absent ranks shared 4 MiB that were emptied when full.
Keeping the rings attached would have put the segment into the image. Instead a rank gets its own slot again, and absent ranks use the 32 MiB of those that are behind, for 10 s.
In a test with 12 MB around a stop, all 12,000 frames come in order. Datagrams that were on their way to the rank's own UDP socket are still lost, and repaired.

## The benchmark

`--shed-ms` is gone. Two quieter ways of leaving things out went with it: steps that a long one had overrun were skipped, and a leaver never sent what it was behind with.
The example now fails unless it has timed as many messages as its ledger counts. A run that cannot hold its rate is stopped and called so.
