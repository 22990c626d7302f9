# Draining, starting and stopping nodes

## Who moves the ranks of a warned node

A node has only its domain's credentials, so it cannot resize a job. Something at home must do that for it.

| Option | Verdict |
|---|---|
| The leading registrar plans, as it does for a spawn | It knows no rank's size, obstacles or processor needs, and does no I/O to ask. It would be a second, blinder planner |
| A new daemon with the operator's credentials | One more thing to deploy and to fail |
| **The job's console** (chosen) | It lives as long as the job, has the credentials, and runs the same code as `shrink`. It waits on one held request |

The operator's `drain` makes its resizes itself, because it has to report each refusal and honour `--dry-run`. It takes jobs one at a
time: a target checks its memory for each move alone, so two at once could both count on the same bytes. Consoles do act at once, as a notice leaves no time for turns.

## Where a drain is kept

An operator's drain is in the log, so that it outlasts everything. A node's own is not. Clouds reuse names, and a mark in the log would
keep the evicted machine's successor empty. It travels in the node's listing, and on the node it is tied to the boot's id.

"No job is on me" is not enough for a node to call itself free, since a move to it may be on its way into the log. So the leader says it, and only
when no record is in flight. For the same reason an operator's drain counts from its proposal. Both races have a scenario test.

The domain's nodes share one certificate, so "can drain no other" means that the request names no node and the relay believes a connection only of
itself. Whoever steals that certificate can connect as any node of the domain, as before.

## Fifty at once

Each watcher polls once a second, so warnings of one eviction arrive over about a second. Acting on the first would make two resizes or more, and
could send ranks to a node that is about to be warned. The console waits for 1.5 s of quiet, and at most 5 s.

`bench/spot` warns 50 of 60 cloud nodes. Each run has made one resize; [The manual](../bench/results/recovery.md#evictions) has the times.

With snapshots on, one machine cannot hold that case, so it was tried with 100 MB a rank, once, on a busy machine. The ranks had moved after 4.3 s,
and the nodes were called empty after 16.3 s, when the next snapshot was safe. At 500 MB that would probably pass a notice of 30 s.

That run had the lab's disks in memory. With them on one real disk it never got as far as the warnings: 26 GB of images nearly filled the
disk, and no registrar answered for 6 s. The likely cause, not proved, is that the registrars' `fsync` waited behind the images.

## Starting and stopping

`grow` plans twice: with stand-ins of the declared size, to learn how many nodes to start, and again with those that came. Starting all and
stopping the unused would be simpler, and would cost a boot for each of up to 1,500 nodes.

The commands' table is outside `[[domain]]`, since that part of the cluster file travels between hosts, and a command must never come from
the network. Refusing commands in served directories was not enough alone: the directories of ended jobs and of `--files` are not known to
`grow`. So `run` also hides the named files, which is not enough alone either, as a script may read the files beside it.

"No job holds it" is stale as soon as it is said. A node is therefore drained, checked again, stopped, seen to be silent, and undrained. A fence
that lapsed with the command's connection would need no cleaning up, but would also lapse with a change of leader, in the middle of a stop.

## The report

Times come from the leader, in each record, because a console that is cut off or dead would miss the very events that matter. Speed and
bytes come from the console, since only it can ask ranks and relays.

| Measure of speed | Verdict |
|---|---|
| The model's own lines of output | Every model prints differently |
| Processor time | Ranks spin while they wait |
| The planner's profile | Reading it makes a rank stamp every call for a while, and it has only the 64 busiest peers |
| **A count of sends and collective calls** (chosen) | Fixed by the program's logic, so its rate is proportional to steps an hour. One addition a collective call |

Relays do not count bytes by job, so two jobs in the same clouds are each shown both's bytes. In the report's test, with one job, the total
must be within 70 to 105% of what the lab counts outside the relays.
