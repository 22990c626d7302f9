# MPI_Bsend succeeds across a cut that has been known for seconds

- Status: fixed
- Test: `tests/bugs/mpi/network/bsend-succeeds-across-a-known-cut`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: B8 (D1; X2 excuses it, and the MPI standard makes this call local, so the brief may be what has to change)
- Shows: expected it to block or give an error 8 s into a cut. Got MPI_SUCCESS. A standard send under `--sends buffered` does block by then (one run).
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: by design, a buffered send completes once it is copied (crates/library/mpi/src/buffered.rs keeps the allowance); not traced further.
- The tester's idea for a fix: hold it back once the domain is known to be cut off, as `--sends buffered` does, or agree on the exception.
- Found by: the known tester (a model)

## The fix

A buffered send to a rank that may be in another domain is followed by a ping, and its request ends with the ping. Records are confirmed in order, so
the receiver's library then has the envelope; its program is never waited for. Waiting for the message's own completion would not do: past its credit that needs a receive.
Holding back only in a *known* cut would leave the seconds before the cut is known. Cost: one round trip for each `MPI_Bsend` across a link;
`MPI_Ibsend` overlaps them, and `--sends buffered` gives them up. The independent check judges buffered sends by `no_send_succeeds_across_a_cut` too.
