# Credit that needs no round trip

## The problem

Three needs conflict. A flooded rank must stay within bounded memory. A legal program must not deadlock, so the
last of a million messages must be receivable first. And a 64 KB reduction must cross the wide area in one trip the
first time that a pair speaks, when nobody has granted anything.

## Options (reasoned)

| Option | Verdict |
|---|---|
| A fixed window a pair | Enough for a wide-area pair is megabytes, times 2,000 senders |
| Grants from a pool only | Strictly bounded, but each pair's first message takes three crossings |
| Send hopefully, and let a full receiver keep only the envelope | Strictly bounded and quick, but a cumulative confirmation no longer says that the payload is held, and it wastes the link when it is scarcest |
| **A small base for every pair, and grants from a pool** (chosen) | The bound grows with the job past 455 ranks: 205 MiB at 2,000, if all flood one rank |

Credit decides only whether a payload travels with its envelope, never whether a message is sent. So a mistake in
it costs time or memory and cannot hang a job, and that let the accounting stay simple: two cumulative counters.
An active pair gives its grant back while the pool is low.

A small send inside a domain completes without credit too, from a copy at the sender, because careless halo codes
rely on that. Without a bound on those copies a fast sender would run on until the receiver's limit on envelopes ended the job.
At 1,024 a pair, 2,000 senders reach half of that limit and then block.

Inside a domain a payload over 64 KiB always waits for its receive. The round trip is short beside the second copy
that an early arrival would cost.

## A receiver that is behind

"A mistake in credit costs only time" hid a collapse. Credit returns in the order of sending, so a program that takes one tag first
finds envelopes with no payload, and paid a round trip for each. At 256 ranks the busiest receivers never caught up. A profile showed a second
cause: a receive for any source searched every waiting message, which took 40% of the ranks' time.

| Option | Verdict |
|---|---|
| A larger pool | Moves the cliff |
| Fetch a batch from the same sender at a miss | With 2,000 senders and wildcard receives that is still a round trip for each sender, one after the other (reasoned) |
| Cache payloads that the sender also keeps, and evict wrong guesses | Right for any order, but a copy and a push can cross, and each needs undoing (reasoned) |
| **Read ahead by sender and tag, by tag, and else by sender** (chosen) | The first is certain, by MPI's order. No pattern may hold more than is free, so a wrong guess cannot starve the next |

Its 16 MiB came out of the pool, so the bound on memory is the same. Round trips to receive 6,000 messages one at a time, with room for a sixth
of them, in `delivery`'s scenarios:

| Order | Without | With |
|---|---|---|
| One tag in seven first, 3 senders | 836 | 13 |
| The same, 200 senders | not run | 15 |
| One sender after another | 57 | 22 |
| A tag each, forward | 57 | 21 |
| A tag each, backward | 5,993 | 21 |

The first try fetched from both ends of a sender's messages. Going backward, the oldest then filled the memory and were received last: 5,456 round trips.
It now looks at which side the wanted message lies.

A probe that does not wait hides a message whose payload is on its way. Otherwise a program that has caught up on one tag blocks for a round trip at each new
message of it, and never gets to the tag that holds the credit.

Matching indexes a queue by a kind of pattern only when a look at its first eight items fails, so short queues pay for no hash.

## Idle senders

Senders that had gone quiet kept up to three quarters of the pool. Returning it after a fixed idle time would cost each step's first long message two more
crossings, in jobs whose pool is never short. So the receiver asks, and only while someone has run short with the pool low.
