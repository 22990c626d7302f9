# A spawned worker's unread last message fails an elastic job, if the parent finalises within 2 s of it

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-workers-unread-last-word-fails-an-elastic-job`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: An unmodified program runs as under any MPI. A message whose sender has gone too is a line on the job's standard error.
- The tester's cause: 7e6fa3ce has a spawned rank wait up to 2 s for receipts in `MPI_Finalize`, before it has finalised (`testify_if_spawned` in crates/library/mpi/src/elastic/witness.rs). If the parents finalise in that time, the message comes back to the worker, which exits with 111 (read).
- The tester's idea for a fix: Only print a return that comes after the program has entered `MPI_Finalize`, as for a sender that has left.
A worker sends its result and one more message, as a last request for work, and finalises. The parent reads only the result, and finalises 0.3 s later.
`run --elastic` says "noticed in MPI_Finalize, which itself succeeded", and exits with 111. The standard calls an unread message erroneous, but the habit is common.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release exit with 0.

## The fix

The cause was as read. An error that comes while a spawned rank waits for its receipts in `MPI_Finalize` is printed, as it would be for a sender that has left, and reaches no handler.
