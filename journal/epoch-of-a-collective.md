# Which epoch a collective plans from

## Problem

All members must build matching plans, so they must use the same rank map. News of a move reaches them
at different times, and asking before each call would double its cost.

## Decision

A communicator keeps one agreed map. Each blocking barrier and short allreduce carries one more word, in
which each member names its newest epoch. The word survives the reduction only if all name the same,
and then all adopt it for the next call.

The first design adopted the *lowest* epoch that anyone named. That needs each rank to keep old maps, for
a time that has no bound while one rank lags, and a rank that had dropped the chosen map could only hang
the others. With unanimity each rank adopts a map that it is holding. It costs one more call on the old
plan when an epoch arrives in the middle of a ballot. Plans address members, so an old plan is slow but
right. This was reasoned; we did not build both.

Non-blocking calls hold no ballot, because they end between different calls on different ranks. At first a
communicator that made only those, or a persistent request, kept its old plan for good: after seven of eight
ranks had moved, a broadcast would send seven copies across.

Now every sixteenth such call starts a poll in the background, whose result applies from the call that starts the
next poll. All members count the same calls, so all switch at the same one. A rank that is so far ahead that the poll has
not ended cannot wait for it inside `MPI_Ibcast`, which must return whatever the others do, so that call is planned
later, by its own task. These calls no longer use the blocking ballots at all. MPICH lets ranks differ on whether a
non-blocking call comes before a barrier, and they would then have planned from different epochs.

## Failing everywhere

When a member dies, each survivor ends its open call as soon as it knows. We first thought that enough.
A test with 24 MB pieces then hung: a survivor that already knew never posted its receive, another had
begun a send beyond its credit, and that send could not end. The alternative, to have everyone run the
plan to its end with empty messages, fails when one survivor has already gone on to the world's barrier
and never makes the call. So a survivor now discards whatever still comes for a broken communicator.
Empty messages remain the way in which a local fault, such as a wrong count, reaches the others.
