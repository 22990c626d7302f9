# A job forgets its epochs, and the registrars remember some

## The problem

A job's replicated state held every change since its start, a hash for every event, and the name of every node
that it had ever used. Reading the code for a week-long run showed three costs of that:

- Every host copied the hashes and the list of changes for each event.
- A node that was new to the job got all of it, from each of three relays.
- At 20 MiB the registrars refused every start and resize, of all jobs. At 10 bytes a rank, a move of 500 each
  minute gets there in three days.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep the last N epochs | A rank is brought up to date with the changes since its own epoch, and no N is sure to reach back that far |
| A separate "forget" event when the history is large | Every event makes every node report again, and resizes that follow each other closely would leave it no gap |
| Keep all in the job, and cut it down on the way to the relays | The leader would still copy it for each event, and the limit would stay |
| Forget in the event that ends a resize | Chosen |

## What was chosen

When a resize is done, every rank has reported the newest epoch. The exceptions are a founder that has not called
`MPI_Init`, which must start from epoch 0, and a leaver of an earlier epoch. Nodes report those, and the leader then
logs the old event, which forgets nothing. So forgetting costs no message.

The hashes go at the same moment. They let an agent refuse a log that lacks what it has seen. A window of the last 64
was the first idea, but a log restored from a backup could outgrow any window with refused requests alone, and then be
believed. A resize cannot end without a report from every host, so cutting there drops no mark that a host still relies on.

`causeway epochs` reads a separate list that only registrars keep. It is bounded by dropping its older part, not by refusing work.

## Spawns, deaths and refusals

These at first stayed for ever, so a job that spawned a worker with a 1 KB command line each second blocked every job's resizes in six hours.

| What | Why it was kept | When it goes |
|---|---|---|
| A spawn's answer | A rank repeats its request to a new agent, and must not get a second world | With the rank's next request. A rank's threads now spawn in turn, so that proves that it had the answer |
| A world's programs and greeting | They were found by their place in a list | When no seat refers to them. The list keeps its count |
| Deaths | The exit status, and `run`'s messages | All but the last 256 and the first 8 fatal ones |
| The hashes of refused requests | Only a finished resize forgot hashes | At an event of its own, after 32 others, once every host has reported |

That event was rejected above because it might find no gap. Here resizes that succeed do the same work, and spawns wait for it.
Freeing the names of ended worlds for reuse would have needed no new format, but a world's number is in its message contexts.
A list that has forgotten nothing is encoded as before, so version 3 reads older logs with no second set of types.

## Evidence

A test logs 10,080 moves of 200 ranks, each onto a new node. The job stays under 8 KiB and the whole registry under 5 MiB.

The planted bug that forgets too soon was at first **not** found in 10,000 seeds: every simulated rank called `MPI_Init`
within 0.2 s, before any resize could end. Some now take up to 8 s, and a new check requires that a rank's first map
is the one that admitted it.

Another logs 24,000 spawns and 16,000 deaths, and the job stays under 16 KiB. The stored samples of earlier formats open unchanged.
