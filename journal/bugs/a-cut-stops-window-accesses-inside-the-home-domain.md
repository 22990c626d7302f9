# While a cloud that was writing to a window is cut off, ranks at home cannot reach that window either

- Status: fixed
- Test: `tests/bugs/mpi/network/a-cut-stops-window-accesses-inside-the-home-domain`
- Rank: 2 (model-labelled)
- Kind: hang (for as long as the cut lasts)
- Takes: an ordinary fault
- Promise: C11 (a domain works on internally); M13 (no pair delays another)
- Shows: rank 1 draws from a counter on rank 0, on the same home node, while rank 2 in a cloud streams small accumulates to other bytes of that window. No exclusive lock is taken. East is cut off. Expected rank 1 to go on. Its `MPI_Win_flush` stands still until the cut heals.
- Repeats: 3 of 3, each at the first cut; the control (the cloud streams to a second window on the same rank) is right 3 of 3, with three cuts each.
- The tester's cause: crates/library/mpi/src/window/target.rs:47 (read; the control fits). The service has one wildcard receive for all origins' heads. Past its credit the cloud rank sends only envelopes, the receive matches one, and its payload cannot come. A paused origin should do the same.
- The tester's idea for a fix: post the next receive as soon as one has matched, and order heads for each origin. `letter::next_note` (ports and names) listens in the same way.
- Found by: the mpi tester (a model)

## The fix

Delivery tells a service when its receive has matched a message whose payload is still to come. `listener.rs` then posts the next receive, and keeps each sender's messages in order. Windows, ports and names all listen through it,
and it goes on after a sender dies halfway, which a window's service did not. A receive for each origin would have needed a first message to find the origin by, with the same flaw.
