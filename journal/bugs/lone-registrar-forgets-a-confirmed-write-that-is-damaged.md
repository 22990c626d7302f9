# A lone registrar takes one bad byte in its last confirmed write for a torn write, and forgets it

- Status: fixed
- Test: `tests/bugs/operations/daemons/lone-registrar-forgets-a-confirmed-write-that-is-damaged`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (a bad byte in the only registrar's log)
- Promise: O11, U6
- Shows: `drain home-1` is confirmed, and the frame is whole in length. Expected it to exit and leave the file, or to keep the mark. Got a warning in its own log, and a cluster in which home-1 is not drained.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/registrar/src/registrar.rs:100 refuses only if a whole frame follows the damage (read).
- The tester's idea for a fix: follow each synced write with a small sealing frame before confirming it, so that damage to a confirmed write is never last.
- Found by: the known tester (a model)

## The fix

- Cause: any damage to the last frame passed for a torn write.
- Fix: a lone registrar seals each write with an empty frame before it confirms. It takes only less than one frame, with no whole frame inside, for a torn end.
- Cost: a second sync for each write, with one registrar only. A file system that leaves garbage after a crash needs the operator.
- Also: `crates/daemons/registrar/tests/cluster.rs` damages each byte of a lone registrar's log in turn. A log that is cut short looks like an older one, and cannot be told from it.
