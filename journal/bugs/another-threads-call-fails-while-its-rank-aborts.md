# Another thread's call fails while its rank aborts

- Status: fixed
- Test: `tests/bugs/mpi/calls/another-threads-call-fails-while-its-rank-aborts`
- Rank: 3 (model-labelled)
- Kind: a false error
- Takes: a rank that calls `MPI_Abort` while another of its threads is calling MPI
- Promise: a call fails only after a death
- Shows: that thread's `MPI_Sendrecv` returns `MPI_ERR_OTHER` while the exit handlers run. The job still ends with the abort's code.
- Regression: no, 3256a696 does the same
- Found by: the independent check, in 1 of 8 jobs

## The cause

An abort disowns the library, so that an exit handler's calls fail and do not hang. That holds for every thread, though only the aborting one needs it; the others should wait for the end.

## The fix

Another thread's call now waits for the process's end. An exit handler that joins that thread waits out its 5 s. Ending the thread, as a leaver does, was rejected: open requests may still refer to its stack.
