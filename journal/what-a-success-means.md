# What a successful send may claim

## The problem

Release 0.3.0 decided whether a send needed a confirmation from the sender's own rank map, and took a collective call's
replies for proof of the link. A separate check of clients' logs found six ways in which a success was then false. The
simulator had missed them all, because its check asked the sender's own map, too, whether a send had to cross. It now asks the log.

## A receiver that may have moved

A move is committed at home, and a cut can hide that from the mover's old neighbour for as long as it lasts. That rank completed 146 sends, up to 15 s into a cut.

| Option (reasoned) | Verdict |
|---|---|
| Confirm every send, inside a domain too | Right, and a halo exchange would wait for a wake-up of each neighbour's library thread |
| The agent tells its ranks when it hears "preparing", and votes at once | A rank that is slow to read would still send after the commit. The window is small, and unbounded under load |
| **Each rank says that it has the warning, and its node's vote waits for that** (chosen) | Every node votes on that phase anyway, so it adds no wide-area round trip. A paused rank now holds up the commit, where it used to hold up *done* |
| Warn from the staging phase on | Neighbours of a mover would pay for confirmations while it still runs |

A frozen rank cannot answer, so it trusts nothing when it resumes until its first notice. A founder that calls `MPI_Init` late has the same
gap, which nobody had reported: it gets its first map before the changes since.

Sends that waited only for that doubt complete as soon as it ends. A frozen rank is silent, so silence does not count toward
`--send-timeout` during a move; before, a long move could time a healthy send out.

## Collective calls that only give

Confirming the steps that cross is not enough. A reduction's leaf sends to a leader beside it, and a long broadcast's root to deputies.

| Option (reasoned) | Verdict |
|---|---|
| Leaders pass a release down once their own send is confirmed | One wide-area message a domain. But it must be in the plan, and a plan can be 256 calls older than a move, and then knows of no crossing. Leaves would also wait for their leader to enter the call |
| Every rank pings the root | 1,500 pings a call for one rank to answer |
| **Each rank pings one member of each domain that it only gives to, chosen by its own rank** (chosen) | One round trip, in parallel with the data, from the rank's own knowledge. It costs two frames of under 20 bytes a rank and domain |

The same rule covers calls that nobody had listed: an all-to-all or allgather with empty blocks, and a reduce-scatter that leaves a rank nothing.

## Messages that die with their receiver

A confirmation means "in the receiver's memory", so 173 sends to a leaver had succeeded, and vanished when it was killed. To report them,
the sender must know which were *received*.

| Option (reasoned) | Verdict |
|---|---|
| One error a dead peer | The program cannot tell which messages to send again |
| A floor in every frame's head: all below it are received | No new frames, but one message that is received late pins every later envelope at the sender, without bound |
| **Receipts as numbered records, for 64 messages or a second** (chosen) | Exact and bounded, and only elastic jobs pay. Up to 63 received messages are called unknown, which is true of the sender's knowledge |

The error has a class of its own. `CAUSEWAY_ERR_RETURNED_EARLIER` would say that the message was not delivered, and `MPIX_ERR_PROC_FAILED`
that the later call had failed.

## Time-outs

A time-out gives a message up, which is honest only if the program hears of it at that send. So `MPI_Bsend` has no clock, and freeing
a request stops its clock. A peer counts as silent only while it owes a confirmation: a waiting `MPI_Issend` used to let the silence
age, and the next send's first tick then failed it.
