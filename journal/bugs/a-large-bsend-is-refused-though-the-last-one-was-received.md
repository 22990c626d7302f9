# A large `MPI_Bsend` finds no room, although the only earlier message has been received

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-large-bsend-is-refused-though-the-last-one-was-received`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (messages over 64 MiB, and an answer that comes by a quicker way than the confirmation)
- Promise: I1, weakly. The standard's model and the old manual's `mpi-support.md` can be read to allow it.
- Shows: rank 0 attaches room for one message of 70 MiB, and sends the next only when a third rank says that the last was received. East's direct way home is slower than that through west. Expected: each call succeeds. Got: 4 of 8 fail, which under the default handler would end the job.
- Repeats: 3 of 3 runs; the control (equal delays) is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/buffered.rs, `cost` (read). A copy counts until its confirmation has come, and a call that does not fit fails at once. A lost or late confirmation should do the same.
- The tester's idea for a fix: before refusing, wait for the confirmations of copies that have been sent in full.
- Found by: the leads tester (a model)

## The fix

Before a buffered send is refused, the copies whose payloads have wholly left are taken out of the count, since only those can have been received. The pairs' windows bound them.
Waiting for their confirmations, as the tester proposed, would have made `MPI_Ibsend` block.
