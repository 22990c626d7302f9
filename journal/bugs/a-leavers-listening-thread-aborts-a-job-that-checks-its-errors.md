# Under `MPI_ERRORS_RETURN`, a leaver's listening thread gets an error and aborts the whole job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-listening-thread-aborts-a-job-that-checks-its-errors`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: A leaver exits 0 inside the barrier, with exit handlers run and streams flushed.
- Shows: The receive returns class 76, the program's check calls `MPI_Abort`, and the survivors die too. With the fatal handler the leave is clean.
- The tester's cause: mpi/src/ending.rs:101 ends the thread only in the fatal handler. A program that is to outlive deaths must set another.
- The tester's remedy: End a leaver's other threads before any handler sees an error of leaving.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: the thread ends before any handler sees the error.
