# Another thread's call fails while its rank aborts

- Status: open
- Test: `tests/bugs/messages/another-threads-call-fails-while-its-rank-aborts`
- Rank: 3 (model-labelled)
- Kind: a false error
- Takes: a rank that calls `MPI_Abort` while another of its threads is calling MPI
- Promise: a call fails only after a death
- Shows: that thread's `MPI_Sendrecv` returns `MPI_ERR_OTHER` while the exit handlers run. The job still ends with the abort's code.
- Regression: no, 3256a696 does the same
- Found by: the independent check, in 1 of 8 jobs

## Why it is open

An abort disowns the library, so that an exit handler's calls fail and do not hang. That holds for every thread, though only the aborting one needs it; the others should wait for the end. No fix was tried.
