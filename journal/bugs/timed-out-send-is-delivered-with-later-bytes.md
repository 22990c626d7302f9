# A send that timed out is later received, with success, with whatever the sender has put in its buffer since

- Status: fixed
- Test: `tests/bugs/mpi/network/timed-out-send-is-delivered-with-later-bytes`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: M1 (no message is delivered with changed bytes), M3
- Shows: `--send-timeout`. Rank 0 sends 1 MB of `A` to rank 1 on the same cloud node, which has not posted its receive. Rank 1 is being moved home when the cloud is cut off. The send fails with class 112, and rank 0 reuses its buffer, as it may. The move is refused and the cut heals. Expected: rank 1 gets the `A`s or nothing. Got: `MPI_Recv` returns `MPI_SUCCESS` with 1,048,576 bytes of `B`, which nobody ever sent. Freed or recycled heap would be delivered in the same way.
- Repeats: 3 of 3; the control (no cut) is right 2 of 2.
- The tester's cause: read. A payload over 16 KiB for a neighbour is lent: its envelope holds the sender's address (crates/library/delivery/src/sending.rs:180-183). The warning of a move makes the pair `may_be_far` and, in a cut, `unreachable` (placement.rs:90-95), so the send times out. `abandon` (sending.rs:366-381) copies the payload and gives the buffer back, but the loan stays good: loans are voided only at an epoch (endpoint/src/membership.rs:192) or when the lender itself is frozen (background.rs:191). A refused move does neither, so the receiver reads the old address (receiving.rs:244-254).
- The tester's idea for a fix: void the loans whenever `abandon` gives back a lent buffer, before its send completes; voiding them at a move's warning would do too. Any other early completion of an announced send needs the same.
- Found by: the history tester (a model)

## The fix

The tester's cause was right. `Endpoint::next_completion` voids all loans before it hands over a time-out, which is the one way by which the
buffer goes back to the program. The receiver then pulls the copy that `abandon` made. A cancelled send needs nothing: its receiver has dropped
the envelope, or never had it. Voiding at a move's warning was not chosen, since a loan can be made after it. Cost: other open loans go through the ring once.
