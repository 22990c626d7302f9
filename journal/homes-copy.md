# How fresh home's copy is

## The problem

Home's copy had 5% of the link, and the move out counted as a transfer. After a move of 33 s the first refresh came 11 minutes later, so giving a dead cloud up undid the whole of a short burst.

## The options

A transfer takes T at the link's full rate. These ages are reasoned, and come on top of the safe snapshot's own.

| Option | The copy's age | Verdict |
|---|---|---|
| The full rate for a twentieth of the time | T to 21 T | The old rule |
| A quarter of the rate, always | 4 T to 8 T | Nobody knows the link's rate, and the cloud would keep an old snapshot all the time |
| **The full rate for a quarter of the time** | T to 5 T | Chosen. Images are bulk data, which [gives way to messages](bulk-beside-messages.md) |

The bytes are billed. A quarter of 10 Gbit/s is 1,100 GB an hour, which is five times what [prices alone](mass-loss.md) call for. A job sends less if its safe snapshots come further apart than 4 T.

## Giving way

One move in four would now meet a refresh, and share the link with its many streams while the ranks stand still. So a refresh gives way while a move or a rollback takes ranks out of a cloud.

| Option | Verdict |
|---|---|
| The leader drops the refresh | With a notice a minute, a long one would never end |
| Home leaves the streams unread | A fetch can hold the lock on the program store, which the move's own fetches need |
| **Home breaks the streams off, and goes on from the bytes that it has** | Chosen. Every node can tell from the log when, so it needs no event |

A rollback to the very snapshot that is being sent does not hold it back, since its ranks may wait for those images. The time of giving way does not count against the quarter.

`recovery::moves` brings a rank home across 4 Mbit/s, in the middle of a refresh of eight images. The move ends first, and the same refresh then completes and serves a rollback. Neither the stall that this saves, nor what more refreshes cost a calm burst, was timed.

## A wrong guess: that a drain inside a cloud needs no link

Its images need none, but its survey and staging ask home about files, and those answers waited behind the refresh. In a whole run of the tests, three notices of 30 s ran out on a link of 6 Mbit/s,
and the job went back to home's older copy. The notices had interrupted a `shrink`, and the refresh that had fallen due meanwhile began at that very moment. Twelve copies of the script side by side showed it nine times.
[On separate machines](the-proof-at-scale.md), notices beside a refresh were free after 11 to 21 s, and others after 3 to 5.

The clock now begins no refresh while a node has notice, and one in progress gives way to any move of a cloud's ranks. A drain's planning still shares the link with a refresh that had begun before the notice.

## A fresher copy that was a worse one

The same run showed a refresh that replaced home's copy by a snapshot whose ranks had a staged input open. Only one node at home had that file. The log knew of the need only for the images' owners, which were now in the cloud,
so a drain called that node free, and the loss of the cloud then stopped the job. The old share allowed that too, in a longer burst. The clock now passes such a snapshot over.

That mended one way in five. A drain at home makes a refresh urgent, and so does a damaged copy, and `--snapshots-at-home` needs no reason. A job on two cloud nodes needs no refresh at all, since every snapshot has holders at home.
A script showed the first and the last: the node was called free, and the job then stopped. The rule is now in the log's own steps, which all five must take.

| For a job whose ranks keep such a file open | Verdict |
|---|---|
| Ask each node at home whether it has the file, and hold those that do | Not built. It is a new exchange, and most often none has it |
| Keep both copies at home | Not built. It doubles the room, for a copy that home probably cannot restore |
| **Home's copy stays, and `status` says so** | Chosen. A job with no copy at home, or with one that needs such a file too, is still refreshed |

Each time that a fetch gave way to a move, it used one of its 130 rounds, and after three a single refusal ended it. Giving way now uses none.

A refresh [also has a share of the job's time](pricing-the-lower-levels.md).

## Scripts that relied on a stale copy

`after-resume-from-homes-copy-no-command-stops-the-clouds-machines` needs home to lack the newest snapshot when the cloud goes. It had relied on the twentieth for that, and in a whole run it could not try, since `resume` was not refused.
It now narrows the link just after its move, before a refresh is due, and waits for the snapshot that follows the move. What it demands is unchanged.

`homes-copy-is-never-tried-on-a-ranks-own-node` needs home's copy to lack a temporary file. On a busy machine a refresh came first, and the job was then rightly kept. Waiting for a refresh first did not help, since `status` names neither copy of such a job.
The script now reads that from the registrar's log, narrows the link, and grows its ranks with that file, so that no later refresh can end.
