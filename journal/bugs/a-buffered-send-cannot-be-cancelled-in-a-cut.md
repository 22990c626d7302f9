# A buffered send cannot be cancelled in a cut, and its wait blocks until the cut heals

- Status: fixed
- Test: `tests/bugs/mpi/network/a-buffered-send-cannot-be-cancelled-in-a-cut`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: "A send that has not left, for example across a cut, is taken back at once" (the old manual's `messages.md`). MPI also makes the wait for a cancelled request local.
- The tester's cause: crates/library/mpi/src/request.rs, `cancel` (read). Since `bsend-succeeds-across-a-known-cut` was fixed, the request of `MPI_Ibsend` is a `Confirmation` task (buffered.rs), and `cancel` ignores tasks.
- The tester's idea for a fix: let the task keep its send's id, and have `cancel` take back both the send and the ping. Partitioned sends are tasks too.
A buffered send never times out, so cancelling is a program's only way to give one up in a cut. In the control `MPI_Isend` is cancelled at once.
The hang is new. In the last release the send succeeded across the cut instead.

## The fix

- Cause: as the tester read.
- Fix: the request and its message name each other. `MPI_Cancel` takes the message back if it has not left, and then the ping behind it. The receiver is never asked, since the request could report success before its answer came.
