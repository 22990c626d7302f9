# Letting a rank run on before the mark

## The problem

Every rank stands still until the console has marked the files and streams. That takes two wide-area round trips, however small the rank. With a snapshot every few seconds, they count.

Senders keep what is unconfirmed, so a rank could run on as soon as it is copied, if no rank that has yet to be copied sees what it then does.

## The model

`crates/control/membership/tests/early_release.rs` has three ranks: one at home on the disk itself, and two on one node in a cloud. They send, reuse a buffer, signal, write, read, lock, unlock and print,
in every order. Any frame may come late, twice or never. Each rank stops, is copied and runs on at any time.

A written rule for a consistent cut would have had the blind spots of the design. So the model has none. It first collects every state of the same job with no snapshot, and
requires that the images and the marked files together are one of those. It also requires that the mark always comes. 815,000 states take a second.

| Gate | Without it, a rollback gives |
|---|---|
| A rank that has yet to be copied drops a copied rank's messages | A message that was received and never sent |
| And its confirmations | A message that is confirmed, and that nobody has |
| No rank is copied until its node's others have stopped | A signal that was sent, and is not pending |
| No rank runs on until its node's others have been copied | A signal that nobody sent |
| Changes to files wait for the mark | A write that the replay makes again |
| Taking a lock waits | A rank that was refused a lock which nobody has |
| Giving one up waits | Two owners of one lock |
| Output, effects and the notes on inputs wait | A line that comes twice, or an answer that no later check covers |

With all eight it finds no fault, and without any one it finds one.

## What we had wrong

- The rule that we began with was that no rank, before it is copied, sees what a copied rank did afterwards. It is not enough. Nobody keeps a copy of a signal, or of a store to shared memory, so the other direction loses it.
- Our first gate for a node was that its ranks have all *stopped*. A stopped rank still collects signals, until its image has them.
- We had listed a direct read of the sender's buffer as needing a gate. It needs none, since the buffer changes only after the reader has confirmed.

The model has no faults, since a fault drops the snapshot.

## It is not built

The copy already runs beside the round trips. By the lab's times for it, 0.11 to 0.19 s for 500 MB, such a rank would gain nothing on a link of 60 ms, and one of 200 MB about 0.07 s.
[Other terms](what-losses-still-cost.md) are ten times that.
