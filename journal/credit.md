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
it costs time or memory and cannot hang a job, and that let the accounting stay simple: two cumulative counters, with no
revocation. An idle pair keeps its grant, which is no real memory, and an active one gives it back while the pool is low.

A small send inside a domain completes without credit too, from a copy at the sender, because careless halo codes
rely on that. Without a bound on those copies a fast sender would run on until the receiver's limit on envelopes ended the job.
At 1,024 a pair, 2,000 senders reach half of that limit and then block.

Inside a domain a payload over 64 KiB always waits for its receive. The round trip is short beside the second copy
that an early arrival would cost.
