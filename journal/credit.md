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

## A receiver that was stopped

Read-ahead did not end the collapse. With the busiest of 64 ranks stopped for 5 s, it needed 5 s more to catch up, at 8% of a core and with every queue empty. We guessed that credit was stuck, or that the first
few senders had taken the whole pool. A first scenario with 63 even senders recovered in 0.2 s and showed nothing. With three quarters of the messages from 15 senders, as in the benchmark, it showed the cause at once:
a payload that lacks credit travels as a chunk, and **the window counted chunks**, as if each had 31,200 bytes. So a pair moved 134 messages of 150 bytes a round trip, or 12 if it had a direct session.
New messages kept finding no credit, and joined the same queue.

24,000 messages a second to one rank, a round trip of 60 ms, in `delivery`'s scenarios. The time is from the stop's end until the backlog is under 100 ms of traffic.

| Stop | A window of chunks | Of bytes |
|---|---|---|
| 5 s | 2.2 s | 0.19 s |
| 5 s, with direct sessions | Never: the backlog grew by 20,000 a second | 0.18 s |
| 12 s | Over 8 s | 0.45 s |

| Other options (reasoned) | Verdict |
|---|---|
| Small payloads always go with their envelopes, and credit decides only when a send completes | One frame fewer, but a matched send must complete, so each needs a record back; and the worst-case memory doubles |
| A sender holds messages until credit returns, and announces them only after a silence | No extra frame at all, but a program that takes a later tag first waits out that silence |

A message without credit therefore still costs about three frames. That lowers a saturated receiver's rate, but it is no longer a state that lasts.

## A network that is full

Two things in the sender grew with overload. Every MPI call offered every blocked pair to the network again: with 500 blocked pairs, 500 refusals a call, each behind its own cache misses. Pairs now queue by the outlet that
refused them, and a retry stops at the first refusal. And small sends completed from copies for as long as their pairs had credit, which is 32 MiB or more in all: over ten seconds of a rank's traffic, to be worked off at whatever rate was spare.
Past 256 KiB a send now completes when its frame has left. Completing it at its confirmation would have needed no new rule, but then each would ask for a prompt one, and double the frames just when the network is full.
A rank that waits only for room also goes on deferring its frames, for the same reason.

## Idle senders

Senders that had gone quiet kept up to three quarters of the pool. Returning it after a fixed idle time would cost each step's first long message two more
crossings, in jobs whose pool is never short. So the receiver asks, and only while someone has run short with the pool low.

## Ten thousand senders

"2,000 senders reach half of that limit" left their bases out. A base of 72 KiB covers 576 tiny messages, so each sender completed 1,600 sends early, and in `delivery`'s scenarios the 2,375th
ended the job, with blocking sends alone.

| Option | Verdict |
|---|---|
| Only raise the limit | 16 million messages at 10,000 senders, or 3.4 GB (reasoned) |
| Only share the copies out | The bases alone hold 5.8 million |
| A smaller base for tiny messages | Would hold the old limit, but changes the send path and when credit is told (reasoned) |
| **Share the copies out, and add what the bases cover to the limit** (chosen) | 10,000 senders block with 8.25 million messages waiting, in 1.8 GB. The limit is then 9.7 million |

The bound is thus about 130 KB for each further sender, and is reached only if all of them flood one rank that takes nothing.
