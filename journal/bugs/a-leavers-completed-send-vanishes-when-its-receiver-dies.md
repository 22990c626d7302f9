# A completed send is never reported if its sender leaves and its receiver then dies

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-completed-send-vanishes-when-its-receiver-dies`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: M6, M7 (the old manual's `promises.md`, 3: each message that a dead rank may not have received comes back as unknown; if the sender has gone too, it is a line on standard error)
- Shows: rank 1's `MPI_Send` of 8 bytes to rank 2 succeeds, and rank 1 leaves, as after handing its state over. Rank 2 is then killed without having received it. Expected a line that names the message. Got none, no error anywhere, and status 0.
- Repeats: 3 of 3; the control (the death first, then the leave) is right 3 of 3.
- The tester's cause: crates/library/delivery/src/delivery.rs:416 (read). A leaver counts as drained once its messages are confirmed, and exits with `receipts.awaited` still filled. Only `report_unreceipted` (receipts.rs:59), in the sender, ever reports those, so from then on the message exists only in the receiver's memory.
- The tester's idea for a fix: at its exit a leaver gives its unreceipted envelopes to the console or its agent, which prints those whose receiver dies. This is not the dropped class in an-open-send-to-a-dead-rank-is-not-reported-when-its-sender-leaves: here the sender has gone before the death.
- Found by: the alarms tester (a model)

## The fix

A leaver gives the envelopes that have no receipt to a witness, the survivor after each receiver (`elastic/witness.rs`). The witness prints them if that receiver dies, and passes them on if it leaves itself.
The console would have needed a new path from the rank, and a standby would have lost the lists. Printing them at the leave would put lines on every healthy job's standard error.
Cost: one message for each peer that a leaver sent to in its last second. Those that were received after the list was made are printed too, as unknown. One witness [proved too few](a-lost-node-takes-a-leavers-messages-and-their-witness.md).
