# In mpi4py, a message for a rank that leaves at the last barrier is silently lost

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-message-for-a-leaver-vanishes-in-mpi4pys-own-finalize`
- Rank: 1 (model-labelled)
- Group: late-errors
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A message for a departing rank is delivered first or returned as an error, never silently lost. Returns and time-outs that the sender never saw are printed on standard error.
- Shows: No exception or line names the message, and the status is 0.
- The tester's cause: mpi-abi/src/environment.rs:121 gives the first late error as `MPI_Finalize`'s code, and prints only the rest. mpi4py sets `MPI_ERRORS_RETURN` itself, finalises at exit and ignores that code (read).
- The tester's remedy: Print every late error that is left at `MPI_Finalize`, also the one that it returns.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: `MPI_Finalize` prints every error that is left, also the one that it returns.
