# When a machine may go

## The problem

`supply` switched off the machines of a shelved job, `drain` threw home's copy away, and other machines ran for good. "Held" left out shelves and home's copy,
and the duty to stop a machine passed between three commands.

## Last copies

A resize lets go only of the nodes without which the safe snapshot is whole, and home's copy whole at home. The others stay held, which brings a new snapshot or copy at once, and `drain` waits for that.
A shelved job keeps its holders from being stopped, though not from being used, until the log hears that it was gathered or cancelled, or for 72 hours. `supply` gathers its own job.

| Option | Verdict |
|---|---|
| Copy home's images to other home nodes | It crosses no link. It needs a third kind of holder, and has no target if all others hold shards. Not built |
| Hold the node until a successor is safe | Chosen: no new transfer. The tester's script, with four images of 8 MB on 10 Mbit/s, takes 56 s |
| Each agent guesses from its last version whether a job that has gone was shelved | As it was. It missed holders without ranks, and shelving always would fill every released node |
| The feed says whether the node was released or given up | Chosen. In doubt a node shelves |

## Rentals

`grow` logs its machines and leaves `supply` running before it starts any. A commit no longer strikes them off: only a confirmed stop does, or `--no-stop`.
The offer follows an attempt's becoming decided, whether by `Commit` or by a rollback. `supply` leaves a machine alone while a command switches it, and for 2 s after its release.

We first struck a machine off every offer at `EndSwitching`, and took that back: by reading, it also strikes off another job's rental of the same machine that is logged during the stop.

## Notices

An overdue notice that cannot be spared aborts any undecided resize that keeps ranks on its node, or sends them across a link while the domain has another node. A drain of warned nodes alone is left to run.
A decided resize settles without waiting for its snapshot, which is safe now that last copies stay held.
The first version asked for *usable* neighbours, and so never gave way in a `shrink`, which has released them all.

## The simulator's stalled seeds

Eight seeds of `--offers` made no progress. A request for a snapshot starved where each snapshot outlasted the period, since the clock was asked first.
And `supply` took a machine whose stop was unconfirmed for one that an operator had set aside. All eight pass now, but any change reshuffles seeds, and the two that lacked a spare were not traced.
Of 40,000 new seeds from 100,000 on, none stalled. Three rolled back once too often, because a new leader planned before it had heard every domain, which it now waits for.
Two, 118737 and 119990, rented three machines on an offer of two. A `grow` had raised its limit to the nodes in use, which it no longer does.

The simulated commands then got the real ones' steps: a claim before each start, `RentAhead`, stops that fail, and `shrink`. They are killed between any two, and machines get notices. Of the first 9,500 seeds five failed:

| Seeds | Cause | Now |
|---|---|---|
| 1021, 2266, 5342 | [A second failed stop passed for an operator's drain](bugs/a-machine-runs-for-good-after-two-failed-stops.md) | Fixed |
| 2958 | A rollback that was planned in a cut named no agent on the far side, and so began again after it | It names the last that was heard |
| 8755 | Seven queued spawns take about 14 s each, with a snapshot before each, where 10% of the records on a chain of nodes are lost. The job advances, but misses the limit of 90 s | The simulated agent lacked the real one's faster clock for a lost record, so each cost 2 s where it costs 0.75. It has that now, and the run ends after 55 s |

Of 40,000 seeds from 200,000 on, eight failed, and none of them over a machine:

| Seeds | Cause | Now |
|---|---|---|
| 200241 and four more | A spawned rank was killed as it left. That fails the job only at its end, where nothing shelved its snapshots | Fixed |
| 234267 | The check took the shelving after a death in a job's last moments for a loss of its snapshot | The check is mended |
| 211478, 238981 | A mover's send to a neighbour, made in the instant before its snapshot, is seen to complete after the move with no frame across. It completed while they were neighbours, and the simulated program collected that late | It now collects before it yields. With only that change both pass, and their traces are equal up to the old failure |

Of 15,000 more from 300,000 on, 311463 [rolled back once too often](bugs/a-new-leader-in-a-cut-rolls-back-twice.md).
