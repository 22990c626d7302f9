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

Non-blocking calls hold no ballot, because they end between different calls on different ranks. A
communicator that makes only those, or a persistent request, therefore keeps its old plan after a move.

## Failing everywhere

When a member dies, each survivor ends its open call as soon as it knows. We first thought that enough.
A test with 24 MB pieces then hung: a survivor that already knew never posted its receive, another had
begun a send beyond its credit, and that send could not end. The alternative, to have everyone run the
plan to its end with empty messages, fails when one survivor has already gone on to the world's barrier
and never makes the call. So a survivor now discards whatever still comes for a broken communicator.
Empty messages remain the way in which a local fault, such as a wrong count, reaches the others.
