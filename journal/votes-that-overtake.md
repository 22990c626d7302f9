# Votes that overtake

## The problem

A leave made about ten crossings, and votes and collective calls were ordinary messages. With [a bounded outbox](queues-bounded-by-time.md) a step of 40 bytes still took 2,495 ms behind its pair's backlog, where a crossing takes 30.

## Options

| Option | Verdict |
|---|---|
| A second channel in each pair, with its own numbers | The first design, only reasoned. Flushing, seals, ledgers, probes, rewinds and credit would each need a second half. A rank that 6ecf0dcb kept would never confirm it |
| Keep the copy among the records that came early | Reasoned. The receiver would report a gap after one tick, and the sender would repeat all that it has on its way, in an overload |
| Always send a copy | Reasoned. It doubles the packets of every calm allreduce |
| **One sequence, and a copy that goes ahead when the original cannot leave** | Chosen. The copy may be lost, so nothing else needs to know of it, and an old library drops it as malformed |

The step then takes 30 ms, with an outbox of 25 ms or of 550. On a lab, `tests/network/programs/overtaking.c` ends at least half of its six reductions before the earlier messages have come; before, it ended none so.

The copy has a ring of its own, since outboxes are first in, first out. That ring lies in a part of the segment that was unused, and the parcel keeps the small lane in its header, because an old library reads the control lane as a handshake.
Only calls that take in from all to whom they give overtake. A broadcast's root waits for a confirmation, which only the original can earn.

## The model

`crates/library/delivery/tests/overtaking.rs` has one pair, with frames that are lost, repeated and reordered. Five records through a leave are 1.4 million states, and three through a rollback 0.6 million. It requires that

- each label's records come once and in order, so that a call takes only its own steps, of its own epoch;
- no record comes before the files that were changed before it;
- once the sender is settled, each message is delivered or returned, and not both;
- all is settled in the end.

Each of its eight rules is shown to be needed. A move is only a loss of frames there. That every outbox progresses is not in the model, and is tested on the real rings.

**A step may be both received and returned,** if a leaver had only its copy. To prevent that, the seal's signal would have to list such steps. No program is told of a returned step, so we left it.

The model has no pacing, and the simulator found the fault there: a copy counted as waiting but not as accepted, so a receiver's count of taken messages went back, in 3 of 900 seeds.
Those seeds now make 35,672 copies, beside 608 deaths, 2,859 resizes and 435 rollbacks. They catch both planted bugs at the first seed.

## A leave's crossings

| Change | Collective calls saved |
|---|---|
| The vote also says whether any rank has a collective call or a file open, or may have other threads in MPI. If none has, the round that looks for open calls is left out | One, for programs that resize in `MPI_Barrier` |
| The example gives its figures to their heirs before its barrier, and they probe for the length | Two of its four. That is the example's gain, and not the library's |

A program that calls `causeway_pending` runs on before it adopts, so its round stays. Reporting open calls with the ranks' stage would remove it, but changes the epoch protocol, and was not built.

Six of 24 ranks join and leave on overloaded links, with `bench/traffic resize --ranks 24 --relays 2 --mbit 32 --tick-ms 2`. Development builds ran side by side on a busy machine, twice.
Both sides had the shorter example. "After" has the bounded queues as well, so this does not part their gain from the copies'.

| Seconds | Before | After |
|---|---|---|
| Join | 3.1, 3.4 | 2.0, 0.9 |
| Leave | 3.3, 4.5 | 2.3, 2.1 |
| Join, with a relay killed | 2.4, 2.6 | 2.1, 1.8 |
| Leave, with a relay killed | 4.5, 5.2 | 3.3, 3.4 |

So the aim of 3 s is missed when a relay dies in an overloaded leave.

## What is left

- Halos, and the messages that a program must receive before it lets ranks go, are data. They still wait for their own pair.
- A step that leaves at once sends no copy, so it still waits in a queue further on, such as before a narrow port.
- A persistent call uses one label again, and overtakes only once its last step is confirmed.
- With two ranks, a barrier used to imply that earlier messages had come. MPI never promised that, and under a backlog it no longer holds for sends that are open or freed.
- A backlog of completed sends is not overtaken, as the next section explains. So votes wait for one inside a domain, and across a link with `--sends buffered`.

## A second reading

A model that wrote none of this read it and tested it on labs.

**At first a step passed completed sends too, and that gave wrong answers.** Each of two ranks sent messages of 200 bytes with `MPI_Send`, passed a barrier, and probed until it found nothing.

| Messages that rank 0 missed in each round | 6ecf0dcb | At first | Now |
|---|---|---|---|
| Two home nodes, default settings, of 3,000 | 0 in five rounds | 954 in one of five | 0 in five |
| A link of 4 Mbit/s, `--sends buffered`, of 2,000 | 0 in four | 2,000, 1,270, 312, 1,020 | 0 in four |

Neither MPI nor the released manual promises that such a program works. But it did, and it failed in silence, only under load, and never on one node, so a move could change its result.

| Option | Verdict |
|---|---|
| Document it | A note is no fix for a wrong result |
| Overtake only where sends wait for a confirmation | Reasoned. It needs no state, but misses the sends that completed just before a move parted the pair |
| **Keep the number of the newest completed send, and make no copy until that is confirmed** | Chosen. It only withholds copies, which the model may lose anyway. By default a full link holds only open sends, so those are still overtaken. The cost to votes in an overloaded domain is not measured |

**A step that is both received and returned breaks no promise.** Promise 3 is about a program's messages. Handlers, `causeway_returned`, the job's standard error and the history all pass over a collective context, and a step's send completes when its copy leaves, so no call fails for it.

These were tried, and held:

| What | How |
|---|---|
| Fences, flushes, MPI-IO, shared file pointers, renamed files, persistent and non-blocking reductions, a new communicator after a freed one, `MPI_Comm_disconnect` with freed receives, `MPI_Finalize` | Each straight after 1,000 to 3,000 sends into a link of 4 Mbit/s, buffered or freed, with two and four ranks. Up to 2,437 messages were overtaken. The window and MPI-IO phases left none behind |
| Promises 1 to 3 and 6, from the clients' records | Seven jobs of 20 ranks on links of 12 or 20 Mbit/s, with cuts and killed relays: 11.4 million messages, 20 leaves, 15 joins, 21 moves of single ranks, 10 requested snapshots and 2 rollbacks. The two jobs with the leaves had the fix |

Two wrong guesses: the vote grew by a word, which would part a kept job's ranks from its joiners, but an elastic job cannot be kept. And held frames cannot outlive a rollback, since that closes the node's segment.

Two runs of `tests/independent/run` on narrow links were not clean, and were not repeated. Neither broke a rule about messages.

| Options | Result |
|---|---|
| `--seed 581 --job-seconds 40 --defaults --kind recovering --lab="--mbit 20"` | Its patience ran out. With messages of 3 MB and moves on the link, a step took up to 91 s, and ranks were still receiving at the end |
| `--seed 582 --job-seconds 30 --kind drawn --lab="--mbit 10"` | A rank that had moved twice was stopped, because "another process" had changed a temporary name that only it uses. The cause is not known |
