# Alarms: metrics at home, events, and a reader

## The problem

A model that played an operator cut a burst off for 60 s. `run` printed nothing, and `report` kept the old speed, so its figures came to four to
seven times the steps that were made. Two cloud jobs, one with a safe snapshot and one that any lost node would end, had the same four series.
The clouds' own metrics were behind their firewalls, and looking at a cluster took the key that can run anything on it.

The options below were weighed by reading the code. Only the chosen ones were built, so there are no timings of the others.

## Who gathers the metrics

| Option | Verdict |
|---|---|
| More gauges from the registrar's own state | It has no links, rank waits or speeds, and every figure of `status` would be computed twice |
| A separate exporter daemon | One more thing to deploy, with a key, and no standby |
| **The leading registrar runs `status` and `report` against itself** | Chosen. It needed only the right to read, which the reader's credentials needed anyway |

The series are made from the commands' JSON by a walk, and not from a table of keys. While this was written, budgets and drains were adding keys to both commands, and a table would have been
out of date on the day that it landed. The price is generic help texts, and units such as `_ms` that Prometheus's style guide dislikes. Two things are summed or cut, since they grow without bound:
a series for each rank, and for each phase.

The client is made at the first scrape, so an unwatched registrar sends nothing new.

## Events across a change of leader

| Option | Verdict |
|---|---|
| The leader compares each status with its last | A new leader has no last one. It would miss what happened between the two, or tell everything again. A snapshot that fails and is retried between two looks is missed too |
| Followers keep queues, and gossip what was told | A second replication beside Raft, and a lone registrar's restart loses it |
| **An outbox in the log's state** | Chosen. Losses, failed snapshots and ends are folded out of the job's own entries, so they cost no entry. Cuts and stalls are no entries, so the leader logs their beginning and end. One more entry moves the cursor |

Delivery is at least once, since a leader can die between the program's end and that entry. The number makes a repeat recognisable. The outbox fills only once a leader has had `on_event`,
or setting it later would page the operator with history.

Running the programs one after another keeps their order, but one that hangs would hold the next page up for a minute. Running all at once can tell `cut_over` before `cut`. Each gets a head start of 2 s.

A cut is an alarm only for a domain that a job uses, because a cloud's relays are off between bursts, and `status` calls that "cut off" too.

## Whether a cut holds the job up

Home cannot know during the cut: a job that is wholly in the cloud runs on until it needs a file or its output fills. So the console counts the cut as a stall at once, and corrects that at the first
reading afterwards, by the time that the calls made meanwhile would have taken at the phase's rate. Speed times running time then agrees with the steps, whichever happened.

## The last minute

The meter already read 16 ranks every 0.5 to 30 s. It now asks for their clocks in place of their calls, and keeps a minute of readings; a question from `top` adds a fresh one. A reading of its own every few seconds
would have given a sharper minute, and woken idle ranks for nobody.

The time in files was already counted for each rank by its mount, in memory that it shares with the agent. Names do not fit there, but home sees each awaited call with its path. So the time comes from the node and the
name from home, and the "worst" file is the one with the most round trips. One large read through the relays' cache has time and no name.

## The reader

A fifth role does not fit: a host's address has two bits for it. So the reader is a delegation that no job gets. That alone was not safe, since several services admit any operator's role, such as the one that starts
consoles. Auditing each would last until the next service is added. So the mesh refuses a reader every service that has not asked for readers, and the first relay drops its datagrams. Six services ask.

A reader is revoked by a second generation of home's, which only the reader's certificate is held against. It spreads and is stored as a cloud's generation is. Home's own `generation` would have needed no new key,
but a mistyped one is refused today, and should stay so. All readers share one certificate, so all are revoked together.

## A second reading

By a tester (a model) who wrote none of the above.

**The simulator.** `--offers --bounds --alarms` gives each registrar a teller, which dies with it. It shares `Deliveries`, the rule for how far the cursor may move, with the real one. Programs take up to 8 s, and end in any order.
The checks require every number without a gap, the same words for a repeated number, one true end for each job, no more rollbacks than the job had, each recall that a console saw, and cuts that alternate with their returns.
Stalls, overruns and failed snapshots are checked only for gaps. A planted cursor that passes a running program is caught.

It failed 37 of its first 300 seeds, each with a lost `budget_end`. The alarm was raised only if the offer's last note had changed, and a note that repeats the last is dropped. So a second recall with the same words paged nobody.
The alarm now comes from the burst's own change of state.

**False stalls.** A rank that worked for 15 s after `MPI_Finalize`, with `stall_seconds = 6`, raised none, since the job is ending by then. By reading, a step that computes for longer than `stall_seconds` does raise one, as the manual says.
A search of the tests that cut a domain found none that expects silence on `run`'s standard error.

**The reader.** A test now asks a running agent and console with the reader's key, beside the operator's as a control. The reader got a rank's waits and the list of images. It got no answer to the five other questions,
no image, no clearing of a shelf, and no stream to the seven services that were tried, among them files and the environment. A unit test covers its datagrams. Nothing got through.

**The changed test in `identity.rs`** moved its delegate from the highest number, which is now the reader's, to the next. The new lines give the highest the same check of its domain and role, and `is_reader` of its bits. It is as strict as before.

**Left as it is.** A cloud that `--abandon-after` gives up is told as "the operator abandoned west".
