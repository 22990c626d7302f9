# What home's copy and the disks may cost

## The problem

[The first proof at scale](the-proof-at-scale.md) kept 61% of an undisturbed run's speed. Home's copy was refreshed every 130 to 180 s, and each refresh of 33 to 45 s cost the job 16 to 24.
Its only bound was a quarter of the link. The console counted a refresh as calm, so the loss lowered the calm speed, and neither `report` nor the leader saw it.

## Why a refresh slows the job

These are from that run's samples and the ranks' own clocks, for two refreshes that met nothing else.

| | Quiet, seconds 625 to 668 | Refresh, 692 to 720 | Refresh, 516 to 536 |
|---|---|---|---|
| Halos and reductions of home's ranks, s a step | 0.57 | 1.45 | 1.71 |
| Their arithmetic: mean, slowest | 0.88, 1.17 | 1.07, 1.91 | 1.06, 1.56 |
| Idle at home: agents, relays, % | 47, 80 | 48, 52 | 48, 41 |
| The daemon's share of a home relay, % | 2 | 9 | 9 |
| The clouds' relays sent, MB/s | 15 | 486 | 485 |
| Home's relays received | 5 | 342 | 323 |

Plain TCP had got 261 and 435 MB/s on that path. So the path was full, about 30% of what was sent never arrived, and most of the added time is in the job's crossing messages. The holders' processors add less, and the relays' own were not short.
Snapshots that overlapped a refresh were not its cause, since these two met none. [Another page](tracing-the-proof.md) follows the lost packets.

## The options for home's copy

| Option | Verdict |
|---|---|
| Send at a part of the link's rate | Not built. It would remove the cause, but needs a rate that the leader does not know, and could be judged only on separate machines |
| Fewer streams at once | Not built. By the code, a link sends as fast as it can while any stream has a backlog |
| A fixed smaller share of the link | The old rule. It makes a free refresh rare too |
| Price a whole refresh, from its start to its end | With a notice a minute and a snapshot as often, none of the run's six had the job to itself |
| **Price the seconds in which a refresh has the job to itself** | Chosen. The leader multiplies that rate by the refresh's length, and waits 40 times the product |

A refresh that slows the job by under a tenth comes as often as before. One that halves its speed comes every 20 lengths, which is 11 to 15 minutes at that run's size, and the loss of a whole cloud undoes that much.
The first refresh of a job is never priced. Nor is one that replaces a damaged copy held back.

**A mistake.** At first every span counted. On a busy machine, a lab test that waits for a refresh of about a second then took 95 s for 45, in three runs of ten. We put that down to hiccups that were priced as the refresh's, and spans of under 3 s no longer count.

## The 110 s without a snapshot

We guessed that drains and the refresh had starved it. The log shows gaps in which one could have begun, so none was due. The snapshot before had met a day's output and the wave, and took 19 s for 6. The period went by the last snapshot alone,
and a drain that changed the placement made the console forget the measured cost. By the code, that raises the cycle from about 70 s to about 130. The run did not log its period. Of the 110 s, 19 were that snapshot, and 28 came after the node was given up.

The period now goes by the cheaper of the last two snapshots, and by the measured cost of those that stay in memory. That measure lasts until a domain's number of ranks changes.
**This would not have saved that run's 83 s.** A cycle of 70 s begins the next snapshot about when the node died.

## The disks

A snapshot that went on to the disks cost 8 to 9 s by itself, against 3. The disks' rest went by its length, and ended after two minutes. They now also rest for 40 times what they add, up to five minutes.
A power cut undoes that much more, and lines that are held for a pipe wait that much longer. A resize, a low margin or a request still brings one at once.

## What each change gains

The simulator's burst has the real leader. It was given that run's times: staging 1.3 s, a pause of 1.2, copying 4.5 or 10 at 40% of the speed, writing 3.5 at 65%, and a refresh of 35 s at 52%.
Its console reports the true costs of refreshes and disks, with no noise. These are means of four runs of two hours, on 16 cloud nodes, with no notices.

| | Kept with a loss each 300 s, % | Refreshes | Kept when calm, % | Refreshes |
|---|---|---|---|---|
| Before | 66.4 | 48 | 91.9 | 23 |
| Refreshes priced, alone | 73.5 | 11 | 94.7 | 11 |
| The disks priced, alone | 70.5 | 38 | 91.9 | 23 |
| The cheaper of two, alone | 66.9 | 48 | 91.9 | 23 |
| All three | 74.6 | 11 | 94.7 | 11 |

Much of the disks' gain alone is from the refreshes that they make rarer, since only a safe snapshot goes home. None of this has been timed on separate machines.

## Work that a `shrink` makes worthless

At 10,000 ranks, `shrink` waited 90 s for a snapshot that had been copying for 5 s, and then took its own.

| Option | Verdict |
|---|---|
| Drop it only if it is far from done | Nobody knows how far it is. The last one there had taken a third as long |
| Drop it with the event that spoils a snapshot | `status` and `run` would tell of a failure |
| **The event that begins the move's snapshot drops it** | Chosen, unless a command waits for it or a node has notice |

Every complete snapshot stays. A loss in the next moments may undo more than it would have, since the newer state is safe later by the time that the dropped one had run. The ranks stand still meanwhile, so no more work is put at stake.
In a lab whose cloud had ports of 8 Mbit/s, a move went on within a second of its start, where such a snapshot took 33 s. A `shrink` whose own staging needed those ports still waited for as long.

At 2,000 ranks, a refresh gave way to `shrink` until the commit, and then ran for 11 s more beside the snapshot that replaced it. It now waits until a resize that releases a cloud's nodes is done.

## What a tester tried

A model that wrote none of this ran one job of 7 ranks through 128 long moves and shrinks, in 7 labs on a busy machine. Nearly every one had a fault during it: a lost node at home or in the cloud, a notice, a drain,
a cut, a restart of the whole cloud, of an agent or of the registrar, an interrupt, a short deadline or a changed input. At least 21 of those moves dropped a snapshot, and the job rolled back 30 times.
Every file and every line of output was right, and no command hung. The check caught a forged line. A refresh that had waited for a refused `shrink` ended 10 s later, and the job outlived the loss of its cloud in the next `shrink`.

It took one late refresh for a fault, wrongly. A job that ran at half its speed during a refresh of 9 s got the next after 198 s, as it should.

It left one flaw. A cut during a refresh counts as that refresh's time, and so is multiplied by 4 to 40. After a cut of 15 s, the same job had no further refresh in the next six minutes.
After a cut of an hour, home's copy could therefore age for up to 40 hours. That costs only work, and only if a whole cloud is then lost.
