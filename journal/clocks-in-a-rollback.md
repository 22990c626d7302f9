# Clocks in a rollback

## The problem

A restorer set the monotonic clocks to where they stood in the image. In a move that loses a few hundredths of a second. In a rollback it lost the snapshot's age, which for
home's copy may be an hour. A model that was told to save after 30 s of `MPI_Wtime` saved after 50 s, when a batch system would have killed it.

The rule is now one sentence: **to a program, a rollback is a pause that began at the snapshot.**

## Who knows how long the pause was

| Option | Verdict |
|---|---|
| The wall clock in the image, against the target's | Two lines. But a node whose wall clock is a minute out puts its ranks' `MPI_Wtime` a minute out, and for good |
| The leading registrar's clock | Leaders change, and a kept job outlives them all |
| Each holder's monotonic clock | It does not outlast the holder's restart, and images do |
| **Each holder's wall clock, and only the age passes between nodes** (chosen) | No two clocks are ever compared. It outlasts restarts |

A label holds the time of its image by the clock of the node that has it. A supplier sends the age, and the fetcher subtracts that from its own clock. An age is never below zero,
so no clock goes back from the snapshot's reading. What is lost is each hop's one-way delay, and the restorer's start.

## The library's own clock

`MPI_Wtime` used to read the clock that times sends out and measures rates. With the leap, a send that was under way at the snapshot would have been as old as the snapshot when it came back, and the planner would
have seen an hour with no steps. So there are two clocks, and the library's leaves the undone time out.

## Timers

Timers stood still, but for those that were set for a time of day, which took a table of 256 handles, two stand-ins for C library calls and a special case for old glibc. With clocks that go on, a timer that stands
still disagrees with its own clock, and `alarm(limit)` is the same model with the same fault. Now every timer that counts elapsed time goes on, and the table is deleted.

The price was known, and had decided the matter the other way before: a watchdog that is set for 60 s at each step fires in a rollback to an older snapshot. It would fire in a pause of that length too. Causeway cannot
tell a watchdog from a budget. A watchdog that fires is loud, while a budget that is missed loses the whole segment's work.

A relative sleep that reports its remainder still sleeps that remainder after the pause. It is late by at most its own length, and never early.
