# After a leave, Fortran's `MPI_Waitany` gives a stale index, and `MPI_Test` a false flag

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-returned-message-makes-fortrans-waitany-give-a-wrong-index`
- Rank: 1 (model-labelled)
- Group: late-errors
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A leaver's message is delivered or returned, never both or neither: class 110 if open, 111 later if completed, in sending order. All of MPI 4.0 and 4.1 works under MPICH's ABI, in C, Fortran and mpi4py, at any thread level; absent extensions fail by name.
- Shows: Requests 1 and 2 complete, and the index is 4 both times, so the program uses the wrong buffer and misses two messages.
- The tester's cause: mpi/src/returned.rs:181 makes a successful call return an earlier message's error. MPICH's Fortran library stores indices and flags only after `MPI_SUCCESS` (read).
- The tester's remedy: Return a late error only from a call that has done nothing, or has no results.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: only blocking sends, barriers and `MPI_Finalize` return a late error. See [the decision](../late-errors-and-steps.md).
