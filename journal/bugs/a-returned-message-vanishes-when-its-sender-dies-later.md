# A returned message vanishes if its sender dies before a call can carry the error

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-returned-message-vanishes-when-its-sender-dies-later`
- Rank: 2 (model-labelled)
- Group: late-errors
- Found by: a tester (a model)
- Promise: A message for a departing rank is delivered or returned as an error, and never silently lost. Returns that the sender never saw are printed on standard error.
- Shows: The sender uses `MPI_Isend` and `MPI_Sendrecv_replace` on a duplicate that returns errors. It runs 60 steps after the leave with no error, and is killed. Nothing names the message, and the job gives 0.
- Cause: mpi/src/returned.rs holds the error in the sender's memory until a blocking send, a barrier that returns errors, or `MPI_Finalize`. That can be the rest of the job, and nobody else knows of it (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It does not show at 953f10fe.

## The fix

- Cause: as the tester read.
- Fix: an error that no handler takes is printed as it arrives, and still waits for a call that can carry it.
