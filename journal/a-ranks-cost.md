# What a message costs a rank

## The problem

At 10,000 messages a second from each of 2,000 ranks, a pair sees about five a second. Each message then had 25 bytes of header and, nearly half of the time, a confirmation
of its own. Each of 2,000 pairs was also visited 40 times a second for its timers, which is eight visits a message.

## Headers

| Option | Verdict |
|---|---|
| Counters of 16 or 24 bits | A frame that a paused relay held could pass for a new one after the counter wraps: a wrong answer |
| **Varints of 32-bit counters** (chosen) | As safe as before, and three bytes each for a pair's first two million messages |
| A table of contexts for each pair | Saves 7 bytes on any communicator, but a time-out replaces a record with a tombstone, and the two ends could then disagree on the table. Not built |
| **The world's context is zero, and left out** (chosen) | Has no state. Other communicators still carry 8 bytes |

## Confirmations

A rank that keeps sending to more than 64 peers marks the messages that it does not wait for as lazy. Their confirmation waits 400 ms longer for a ride.
The sender decides, because it is also the one that would probe: a busy receiver that decided alone would be probed by each of its quiet senders.

150 ranks, five messages a second for each pair and direction, 8 bytes each, in `delivery`'s scenarios:

| | Frames a message | Bytes a message besides the payload |
|---|---|---|
| 0.3.0's sizes, by arithmetic on the next row's count | 1.47 | 31 |
| Varints | 1.47 | 14.9 |
| And lazy confirmations, with a visit every fourth tick | 1.06 | 13.2 |

That test's context is not the world's, which would take 8 bytes less.

The first version slowed the timers of any rank with many unsettled pairs. A burst to 500 ranks that was lost whole then missed its test's limit for repair, so the rule now
needs the rank to go on sending.

**Confirmations across domains are still one frame each**, at once. The plan was a vector of them for each rank and tick. It was not built, for these reasons.
The send's request stays open until then, so a program with a window of open sends that it tests runs at the speed of its confirmations, and the library cannot tell it
from one that does not care. At 2,000 ranks a far pair sees under two messages a second, so a tick's wait would merge under a tenth of them. And a vector has a different destination
for each entry, so every hop would still handle each.

## On one node

| Gap to MPICH | Cause | Change |
|---|---|---|
| A 20 MB allreduce in place | A copy of the whole input, and scratch too large to keep, so that both were faulted in at every call | No copy where the result comes from a leader, which shows that the input was read. Segments inside a domain |
| Outstanding `MPI_Iallreduce` calls, quadratic | Each message searched its sender's posted receives, and each sixteenth call woke all the others | An index, and a list of waiters for each poll |
| Unexpected messages, quadratic | The same search | The index |
| An `MPI_Iprobe` loop | Six atomic operations, and a round of progress through five crates | A thread keeps its last communicator, which leaves the two of the lock |
| Four threads in blocking calls | Every change of turn parked one thread and woke another | They spin for the lock and for news first, if each has a core |
| Starting many ranks, cubic | Each arrival and exit sent every rank the whole list of neighbours | A list is sent when it has doubled or is whole |

[performance/messaging.md](../docs/performance/messaging.md) has the figures. The probe's change did not show in them, and the threads' closed
less than half of the gap. Small messages on a node became 10 to 20% slower over the same commits. The cause was not found: varints written a byte at a time
into a line that the reader polls are a guess.
